"""Generates concurrent programs, runs them, and searches stock PostgreSQL for a schedule with the same replies."""
