"""Runs local clusters of real processes, and real clients against them. Used by the tests and by `bench/`."""

from harness.cluster import Cluster, CommandError
from harness.engines import ENGINES, Engine
from harness.paths import POSTGRES_BIN_DIRECTORY, REPOSITORY_DIRECTORY, TOOLS_DIRECTORY, WORKLOAD_DIRECTORY
from harness.polling import wait_until
from harness.ports import reserve_ports

__all__ = [
    "ENGINES",
    "POSTGRES_BIN_DIRECTORY",
    "REPOSITORY_DIRECTORY",
    "TOOLS_DIRECTORY",
    "WORKLOAD_DIRECTORY",
    "Cluster",
    "CommandError",
    "Engine",
    "reserve_ports",
    "wait_until",
]
