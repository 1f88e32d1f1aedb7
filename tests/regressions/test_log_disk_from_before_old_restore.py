"""After an upgrade, a log disk from before a restore by a0916a8 neither stops the log nor loses a commit.

WATERLINE_PREVIOUS_BINARY names a build of a0916a8.
"""

import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandError, wait_until

# Makes the log truncate early. By default it does so after 128 MiB.
SMALL_LOG = {"log.disk_budget": "16MiB"}


@pytest.fixture
def old_cluster() -> Iterator[Cluster]:
    if "WATERLINE_PREVIOUS_BINARY" not in os.environ:
        pytest.skip("WATERLINE_PREVIOUS_BINARY is not set")

    class OldCluster(Cluster):
        binary = Path(os.environ["WATERLINE_PREVIOUS_BINARY"])

    directory = Path(tempfile.mkdtemp(prefix="waterline-"))
    try:
        with OldCluster.create(directory, SMALL_LOG, computes=1) as cluster:
            yield cluster
    finally:
        shutil.rmtree(directory)


def upgrade_cluster(cluster: Cluster) -> None:
    cluster.stop()
    cluster.binary = Cluster.binary
    cluster.start()


def restore_and_commit(cluster: Cluster) -> None:
    """Restores in place, upgrades and commits order 2. The former disk of log-2 is kept as `old-disk`."""
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders VALUES (1)")
    for _ in range(8):
        cluster.run_command("hand-over", wait_until(cluster.get_leader, "a log leader"))
    for _ in range(4):
        with cluster.connect_postgres() as connection:
            for _ in range(100):
                connection.execute(
                    "UPDATE orders SET note = (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 600))"
                )
        cluster.tier()
    cluster.stop()
    (cluster.directory / "log-2").rename(cluster.directory / "old-disk")
    for node_name in set(cluster.get_node_names()) - {"object-store", "log-2"}:
        cluster.delete_node_data(node_name)
    cluster.run_command("restore")
    cluster.start()
    upgrade_cluster(cluster)
    cluster.tier()
    # Keeps the commit above the watermark, as those of the last seconds always are.
    cluster.kill_node("transcoder-0")
    cluster.query("INSERT INTO orders VALUES (2)")


def restart_log_node(cluster: Cluster, has_old_disk: bool) -> None:
    cluster.kill_node("log-2")
    cluster.delete_node_data("log-2")
    if has_old_disk:
        (cluster.directory / "old-disk").rename(cluster.directory / "log-2")
    cluster.restart_node("log-2", is_waiting=False)
    time.sleep(8)


def check_majority_has_the_commit(cluster: Cluster) -> None:
    print(cluster.run_command("log members"))
    states = [cluster.get_node_status(name)["state"] for name in ("log-0", "log-1")]
    # The best repair: the old disk is removed, and the two other disks are untouched.
    cluster.stop()
    cluster.delete_node_data("log-2")
    try:
        cluster.start(timeout=20)
    except CommandError:
        # What `waterline status` then advises, and the only way to start again.
        for node_name in set(cluster.get_node_names()) - {"object-store"}:
            cluster.delete_node_data(node_name)
        cluster.run_command("restore")
        cluster.start()
    assert cluster.query("SELECT id FROM orders ORDER BY id") == [(1,), (2,)]
    assert states == ["running", "running"]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_majority_keeps_its_commits_when_an_old_disk_returns(old_cluster: Cluster):
    cluster = old_cluster
    restore_and_commit(cluster)
    restart_log_node(cluster, has_old_disk=True)
    check_majority_has_the_commit(cluster)


def test_majority_keeps_its_commits_with_an_empty_disk_control(old_cluster: Cluster):
    cluster = old_cluster
    restore_and_commit(cluster)
    restart_log_node(cluster, has_old_disk=False)
    check_majority_has_the_commit(cluster)
