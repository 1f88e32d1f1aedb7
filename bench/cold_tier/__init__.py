"""Measurements of the cold tier on a local cluster that holds the reference workload."""
