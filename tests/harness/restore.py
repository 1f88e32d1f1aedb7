"""Restores in place beside the remaining nodes of an old cluster."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.cluster import Cluster, CommandError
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


def wait_for_problem(cluster: Cluster, text: str) -> None:
    wait_until(lambda: any(text in problem for problem in cluster.get_status()["problems"]), f"the problem {text!r}")


def list_registry_objects(cluster: Cluster) -> set[Path]:
    return set(cluster.list_objects("manifest/members/*/*"))


def fence_running_log(old: Cluster, new: Cluster) -> None:
    """Restores in place and then revives the old log, so that only the manifest's cluster id fences it.

    The old log's registry is hidden from it, as it is from log nodes whose configuration names another bucket.
    """
    log_names, [registry_directory] = old.get_node_names("log"), {path.parent for path in list_registry_objects(old)}
    old.kill_node(*log_names)
    for name in log_names:
        (old.directory / name).rename(old.directory / f"{name}-backup")
    new.run_command("restore")
    for name in log_names:
        (old.directory / f"{name}-backup").rename(old.directory / name)
    old.kill_node("object-store")
    shutil.rmtree(registry_directory)
    old.restart_node("object-store")
    old.restart_node(*log_names, is_waiting=False)
    wait_until(old.get_leader, "a leader of the old log")


def wait_for_confirmed_locations(new: Cluster) -> None:
    """Waits until only their running processes keep a restore by `new` from retiring the three old log nodes."""

    def has_confirmed_locations() -> bool:
        with pytest.raises(CommandError) as refusal:
            new.run_command("restore")
        return str(refusal.value).count("cannot bind its address") == 3

    wait_until(has_confirmed_locations, "the confirmed location of each log node")
