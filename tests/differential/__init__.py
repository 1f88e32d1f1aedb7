"""The generator of the differential test."""
