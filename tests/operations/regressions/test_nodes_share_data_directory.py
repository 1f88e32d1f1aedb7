"""A node does not start in the data directory of a running node, and changes nothing in it."""

from contextlib import suppress
from pathlib import Path

import psutil
import psycopg
import pytest

from harness import Cluster, CommandError
from harness.polling import wait_until
from harness.processes import suspend_processes

NODE_PAIRS = [
    ("pageserver-0", "pageserver-1"),
    ("compute-0", "compute-1"),
    ("log-0", "pageserver-1"),
    ("transcoder-0", "log-2"),
    ("object-store", "query-0"),
]


def describe_files(directory: Path) -> dict[Path, tuple[int, int]]:
    return {path: (path.lstat().st_ino, path.lstat().st_mtime_ns) for path in directory.rglob("*")}


def is_tree_stopped(root: psutil.Process) -> bool:
    threads = [thread for process in (root, *root.children(recursive=True)) for thread in process.threads()]
    return {psutil.Process(thread.id).status() for thread in threads} <= {psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE}


@pytest.mark.parametrize(("first_name", "second_name"), NODE_PAIRS)
def test_second_node_fails_before_it_changes_a_file(cluster: Cluster, first_name: str, second_name: str) -> None:
    cluster.query("CREATE TABLE items AS SELECT 1 AS id")
    first_directory, second_directory = cluster.directory / first_name, cluster.directory / second_name
    process = psutil.Process(cluster.get_node_status(first_name)["pid"])
    cluster.kill_node(second_name)
    saved_directory = second_directory.rename(cluster.directory / "saved")
    second_directory.symlink_to(first_directory)
    cluster.pause_node(first_name)
    # A thread finishes its write before it stops.
    wait_until(lambda: is_tree_stopped(process), "the pause", ignored_errors=(psutil.NoSuchProcess,))
    expected_files = describe_files(first_directory)
    cluster.restart_node(second_name, is_waiting=False)
    wait_until(
        lambda: "is in use" in cluster.read_log(second_name) or describe_files(first_directory) != expected_files
    )
    assert describe_files(first_directory) == expected_files
    cluster.resume_node(first_name)
    with pytest.raises(CommandError, match="is in use"):
        cluster.restart_node(second_name)

    second_directory.unlink()
    saved_directory.rename(second_directory)
    cluster.kill_node(first_name)
    cluster.restart_node(first_name, second_name)
    # The compute node refuses sessions until it has reached the restarted page server again.
    wait_until(lambda: cluster.query("SELECT 1"), "a session", ignored_errors=(psycopg.OperationalError,))
    assert cluster.query("TABLE items") == [(1,)]


def test_orphaned_postgres_holds_no_lock_control(cluster: Cluster) -> None:
    process = psutil.Process(cluster.get_node_status("compute-0")["pid"])
    [checkpointer] = [child for child in process.children(recursive=True) if is_checkpointer(child)]
    suspend_processes(checkpointer.pid)
    try:
        process.kill()
        cluster.restart_node("compute-0")
        assert cluster.query("SELECT 1") == [(1,)]
    finally:
        with suppress(psutil.NoSuchProcess):
            checkpointer.kill()


def is_checkpointer(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return "checkpointer" in " ".join(process.cmdline())
    return False
