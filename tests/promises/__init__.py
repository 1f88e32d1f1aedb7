"""The promise check: the fault, stress and isolation tests, and a history of the features that those omit."""
