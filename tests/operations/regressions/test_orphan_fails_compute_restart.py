"""A compute node that is killed during its start must start again at once, although its children outlive it."""

import fcntl
import json
import os
from contextlib import suppress
from pathlib import Path

import psutil
import psycopg

from harness import Cluster, wait_until
from harness.processes import suspend_processes

NODE_NAME = "compute-0"


def spawn_node(cluster: Cluster) -> psutil.Process:
    cluster.restart_node(NODE_NAME, is_waiting=False)
    return psutil.Process(json.loads((cluster.directory / f"run/{NODE_NAME}.pid").read_text())["pid"])


def check_node_starts(cluster: Cluster) -> None:
    rows = wait_until(lambda: cluster.query("SELECT 1"), "PostgreSQL", ignored_errors=(psycopg.OperationalError,))
    assert rows == [(1,)]
    assert "rebuilding it" not in cluster.read_log(NODE_NAME)


def orphan_suspended_initdb(cluster: Cluster) -> psutil.Process | None:
    """Kills only the node's own process, once `initdb` has written a file. Returns None if `initdb` ended too early."""
    cluster.kill_node(NODE_NAME)
    cluster.delete_node_data(NODE_NAME)
    node = spawn_node(cluster)
    wait_until((cluster.directory / NODE_NAME / "postgres/PG_VERSION").exists, "the first file of initdb")
    with suppress(psutil.NoSuchProcess):
        if initdb := next((child for child in node.children() if child.name() == "initdb"), None):
            suspend_processes(initdb.pid)
            node.kill()
            wait_until(lambda: initdb.ppid() != node.pid, "the exit of the node")
            return initdb
    return None


def test_restart_waits_for_orphaned_initdb(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    initdb = wait_until(lambda: orphan_suspended_initdb(cluster), "a running initdb")
    ready_path = cluster.directory / NODE_NAME / "postgres/waterline.ready"
    try:
        spawn_node(cluster)
        wait_until(lambda: "waiting for the initdb" in cluster.read_log(NODE_NAME) or ready_path.exists())
    finally:
        with suppress(psutil.NoSuchProcess):
            initdb.resume()
    with suppress(psutil.NoSuchProcess):
        wait_until(lambda: initdb.status() == psutil.STATUS_ZOMBIE, "the exit of initdb")
    check_node_starts(cluster)


def test_restart_waits_for_inherited_directory_lock(start_cluster) -> None:
    """The test holds the lock as a child between `fork` and `exec` does."""
    cluster: Cluster = start_cluster(computes=1)
    cluster.kill_node(NODE_NAME)
    node_directory = (cluster.directory / NODE_NAME).resolve()
    descriptor = os.open(node_directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        descriptors = Path(f"/proc/{spawn_node(cluster).pid}/fd")
        wait_until(
            lambda: node_directory in (path.resolve() for path in descriptors.iterdir()),
            "the node to open its directory",
            ignored_errors=(FileNotFoundError,),
        )
    finally:
        os.close(descriptor)
    check_node_starts(cluster)
