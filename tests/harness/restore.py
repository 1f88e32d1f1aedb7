"""Restores in place beside the remaining nodes of an old cluster."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import Cluster
from harness.polling import wait_until
from harness.ports import reserve_ports


@contextmanager
def create_replacement(old: Cluster, directory: Path) -> Iterator[Cluster]:
    """Configures a cluster with other addresses and the bucket of `old`, and stops it on exit."""
    new = Cluster(directory)
    with reserve_ports() as base_port:
        new.run_local("create", f"--base-port={base_port}", "--computes=1", *old.format_bucket_options())
        try:
            yield new
        finally:
            new.stop()


def list_log_followers(cluster: Cluster) -> list[str]:
    leader = wait_until(cluster.get_leader, "a log leader")
    return [name for name in cluster.get_node_names("log") if name != leader]


def destroy_nodes(cluster: Cluster, *node_names: str) -> None:
    """Kills the nodes and deletes their data directories."""
    cluster.kill_node(*node_names)
    for node_name in node_names:
        cluster.delete_node_data(node_name)


def replace_cluster(old: Cluster, directory: Path, destroyed_names: list[str]) -> None:
    """Destroys the log nodes `destroyed_names`, restores the bucket of `old` in place, and starts the result once."""
    destroy_nodes(old, *destroyed_names)
    with create_replacement(old, directory) as new:
        new.run_command("restore")
        new.start()
