"""Runs one named fault under open-loop load, and checks and measures what the clients saw."""
