"""Compares the query server and DuckDB with stock PostgreSQL on generated tables and queries."""
