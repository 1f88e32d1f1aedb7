"""A standby must take over from an active transcoder whose file system cannot hold a committed transaction."""

import subprocess
from contextlib import ExitStack

import pytest


def check_fold_with_one_small_disk(start_cluster, active_name, standby_name):
    """transcoder-0 has a file system of 16 MiB, and transcoder-1 has enough space."""
    cluster = start_cluster(transcoders=2)
    cluster.kill_node("transcoder-0", "transcoder-1")
    directory = cluster.directory / "transcoder-0"
    with ExitStack() as stack:
        if subprocess.run(["mount", "-t", "tmpfs", "-osize=16m", "tmpfs", directory]).returncode != 0:
            pytest.skip("mounting a tmpfs is not permitted")
        stack.callback(subprocess.run, ["umount", directory], check=True)
        stack.callback(cluster.stop)
        cluster.restart_node(active_name)
        cluster.query("CREATE TABLE events (payload text)")
        cluster.tier()
        cluster.restart_node(standby_name)
        assert cluster.get_leader("transcoder") == active_name

        cluster.query("INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 25000)")
        try:
            cluster.wait_for_fold(timeout_seconds=65)
        except TimeoutError:
            pytest.fail(f"{cluster.get_leader('transcoder')} is active after 65 s: {cluster.get_status()['problems']}")
        assert cluster.query("SELECT count(*) FROM events", "duckdb") == [(25000,)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_standby_replaces_a_transcoder_with_a_full_disk(start_cluster):
    check_fold_with_one_small_disk(start_cluster, "transcoder-0", "transcoder-1")


def test_standby_replaces_a_transcoder_with_a_full_disk_control(start_cluster):
    check_fold_with_one_small_disk(start_cluster, "transcoder-1", "transcoder-0")
