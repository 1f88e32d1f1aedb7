"""After an upgrade, a log disk from before a restore by a0916a8 neither stops the log nor loses a commit."""

import time

import pytest

from harness import Cluster
from upgrade.archive import extract_archive


@pytest.mark.parametrize("has_old_disk", [True, False])
def test_majority_keeps_its_commits_when_a_disk_is_replaced(has_old_disk: bool):
    with extract_archive(2, "-restored") as directory, Cluster.create(directory) as cluster:
        cluster.tier()
        # Keeps the commit above the watermark, as those of the last seconds always are.
        cluster.kill_node("transcoder-0")
        cluster.query("INSERT INTO orders VALUES (2)")
        cluster.kill_node("log-2")
        cluster.delete_node_data("log-2")
        if has_old_disk:
            (directory / "old-disk").rename(directory / "log-2")
        cluster.restart_node("log-2", is_waiting=False)
        time.sleep(8)
        assert [cluster.get_node_status(name)["state"] for name in ("log-0", "log-1")] == ["running", "running"]
        cluster.query("INSERT INTO orders VALUES (3)")

        cluster.stop()
        cluster.delete_node_data("log-2")
        cluster.start()
        assert cluster.query("SELECT id FROM orders ORDER BY id") == [(1,), (2,), (3,)]
