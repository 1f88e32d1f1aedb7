"""At an upgrade, a log disk of the source of a `restore --from` by a0916a8 must not overwrite the other two logs."""

import shutil
import time
from contextlib import suppress

from harness import Cluster, CommandError, reserve_ports, wait_until
from upgrade.archive import extract_archive

QUERY = "SELECT id FROM orders ORDER BY id"


def test_majority_keeps_its_commits_beside_a_disk_of_the_source():
    with extract_archive(2, "-copied") as directory:
        shutil.rmtree(directory / "log-2")
        (directory / "old-disk").rename(directory / "log-2")
        with suppress(CommandError), Cluster.create(directory, timeout=10):
            pass

        # The documented remedy: log-2 gets an empty directory, and the two other disks are kept.
        shutil.rmtree(directory / "log-2")
        with Cluster.create(directory, timeout=30) as cluster:
            assert cluster.query(QUERY) == [(1,), (2,)]


def test_disk_of_the_source_is_reported_and_replaced_while_the_other_nodes_run():
    with extract_archive(2, "-copied") as directory, reserve_ports() as base_port:
        (directory / "log-2").rename(directory / "own-disk")
        (directory / "old-disk").rename(directory / "log-2")
        cluster = Cluster(directory)
        cluster.run_local("create", f"--base-port={base_port}")
        try:
            # No node may be elected while the bucket cannot tell the disks apart.
            cluster.restart_node(*cluster.get_node_names("log"), is_waiting=False)
            time.sleep(3)
            assert cluster.get_leader() is None
            cluster.restart_node("object-store")
            wait_until(lambda: "needs an empty directory" in str(cluster.get_node_status("log-2")), "the refusal")
            cluster.kill_node("log-2")
            cluster.delete_node_data("log-2")
            (directory / "own-disk").rename(directory / "log-2")
            cluster.start()
            assert cluster.query(QUERY) == [(1,), (2,)]
        finally:
            cluster.stop()


def test_own_disk_that_ends_below_the_watermark_catches_up():
    with extract_archive(2, "-copied") as directory:
        shutil.copytree(directory / "log-2", directory / "own-disk")
        with Cluster.create(directory) as cluster:
            cluster.tier()
            cluster.stop()
            cluster.delete_node_data("log-2")
            (directory / "own-disk").rename(directory / "log-2")
            cluster.start()
            # Only log-2 can lead now.
            cluster.stop()
            cluster.delete_node_data("log-0")
            cluster.delete_node_data("log-1")
            cluster.start()
            assert cluster.query(QUERY) == [(1,), (2,)]


def test_copy_keeps_its_commits_with_its_own_disks_control():
    with extract_archive(2, "-copied") as directory, Cluster.create(directory) as cluster:
        assert cluster.query(QUERY) == [(1,), (2,)]
