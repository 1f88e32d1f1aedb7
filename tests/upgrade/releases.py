"""Runs nodes and commands as builds of other releases, which a development build simulates.

Such a build marks its batches and manifests with the cluster version, and refuses those of a version above its own.
`WATERLINE_OLD_BINARY` names a real `waterline` of release b3081022, and `WATERLINE_VERSION_4_BINARY` one of 39505730.
"""

import os
from collections.abc import Callable
from pathlib import Path

import psutil
import pytest

from harness import Cluster, wait_until
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY

SIMULATION_VARIABLE = "WATERLINE_SIMULATED_VERSIONS"
# The lowest and the highest cluster version of each release.
VERSION_4_RELEASE = "4-4"
CURRENT_RELEASE = "4-5"
NEXT_RELEASE = "4-6"
RELEASE_AFTER_NEXT = "6-7"
OLD_BINARY = Path(os.environ.get("WATERLINE_OLD_BINARY", ""))
REQUIRES_OLD_BINARY = pytest.mark.skipif(not OLD_BINARY.is_file(), reason="WATERLINE_OLD_BINARY is not set")
VERSION_4_BINARY = Path(os.environ.get("WATERLINE_VERSION_4_BINARY", ""))
REQUIRES_VERSION_4_BINARY = pytest.mark.skipif(
    not VERSION_4_BINARY.is_file(), reason="WATERLINE_VERSION_4_BINARY is not set"
)


def run_release(cluster: Cluster, release: str, command: str, *arguments: str) -> str:
    environment = os.environ | {SIMULATION_VARIABLE: release}
    command_line = [cluster.binary, *command.split(), "--dir", cluster.directory, *arguments]
    return run_process(*command_line, environment=environment)


def replace_build(cluster: Cluster, node_name: str, release: str) -> None:
    """Stops a node with SIGTERM, as `systemctl restart` does, and starts it as a build of `release`."""
    psutil.Process(cluster.get_node_status(node_name)["pid"]).terminate()
    wait_until(lambda: cluster.get_node_status(node_name)["state"] == "stopped", f"{node_name} to exit")
    run_release(cluster, release, "local restart", node_name)


def start_unfinalized_cluster(
    start_cluster: Callable[..., Cluster], old_node_names: list[str] | None = None, **options: int
) -> Cluster:
    """Starts this build at cluster version 4, with the nodes `old_node_names` from `VERSION_4_BINARY`."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(SIMULATION_VARIABLE, VERSION_4_RELEASE)
        patch.setattr(Cluster, "binary", VERSION_4_BINARY if old_node_names else WATERLINE_BINARY)
        cluster = start_cluster(**options)
    if old_node_names:
        new_node_names = [name for name in cluster.get_node_names() if name not in old_node_names]
        cluster.kill_node(*new_node_names)
        cluster.restart_node(*new_node_names)
    else:
        cluster.stop()
        cluster.start()
    cluster.run_command("status", "--wait", 120)
    assert cluster.run_command("upgrade status").startswith("The cluster has version 4.")
    return cluster
