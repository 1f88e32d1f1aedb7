"""Runs nodes and commands as builds of other releases, which a development build simulates.

Such a build marks its batches and manifests with the cluster version, and refuses those of a version above its own.
"""

import os

import psutil

from harness import Cluster, wait_until
from harness.cluster import run_process

SIMULATION_VARIABLE = "WATERLINE_SIMULATED_VERSIONS"
# The lowest and the highest cluster version of each release.
CURRENT_RELEASE = "4-4"
NEXT_RELEASE = "4-5"
RELEASE_AFTER_NEXT = "5-6"


def run_release(cluster: Cluster, release: str, command: str, *arguments: str) -> str:
    environment = os.environ | {SIMULATION_VARIABLE: release}
    command_line = [cluster.binary, *command.split(), "--dir", cluster.directory, *arguments]
    return run_process(*command_line, environment=environment)


def replace_build(cluster: Cluster, node_name: str, release: str) -> None:
    """Stops a node with SIGTERM, as `systemctl restart` does, and starts it as a build of `release`."""
    psutil.Process(cluster.get_node_status(node_name)["pid"]).terminate()
    wait_until(lambda: cluster.get_node_status(node_name)["state"] == "stopped", f"{node_name} to exit")
    run_release(cluster, release, "local restart", node_name)
