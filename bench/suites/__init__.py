"""Workloads that Waterline was not tuned on."""
