"""After `accept-data-loss-risk` with an old disk, no role may keep the commits that the log has lost."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, CommandError, wait_until
from harness.live_files import read_live_files

SETTINGS = {"settings.fold_interval_ms": 3_600_000, "settings.retry_timeout_ms": 3000}
ORDERS_QUERY = "SELECT id FROM orders ORDER BY id"
LOST_IDS = range(100, 300)


def create_orders(start_cluster) -> Cluster:
    cluster: Cluster = start_cluster(SETTINGS, computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (0)")
    cluster.query("INSERT INTO orders VALUES (1)")
    return cluster


def copy_log_directory(source_directory: Path, target_directory: Path) -> None:
    """The running node may rename a listed file."""
    target_directory.mkdir(mode=0o700)
    for path, content in read_live_files(source_directory, Path.read_bytes).items():
        if path.suffix != ".spare":
            (target_directory / path.relative_to(source_directory)).write_bytes(content)


@contextmanager
def lose_commits(cluster: Cluster, backup_directory: Path) -> Iterator[None]:
    """Leaves two log nodes running without a leader. They lack `LOST_IDS` and all that the block has logged."""
    leader = wait_until(cluster.get_leader, "a log leader")
    old, lagging = (name for name in cluster.get_node_names("log") if name != leader)
    cluster.kill_node(lagging)
    copy_log_directory(cluster.directory / old, backup_directory)
    with cluster.connect_postgres() as connection:
        for order_id in LOST_IDS:
            connection.execute(f"INSERT INTO orders VALUES ({order_id})")
    yield
    cluster.kill_node(leader, old)
    cluster.delete_node_data(old)
    shutil.copytree(backup_directory, cluster.directory / old, dirs_exist_ok=True)
    cluster.restart_node(old, lagging, is_waiting=False)
    for name in (old, lagging):
        wait_until(lambda name=name: "accept-data-loss-risk" in (cluster.get_node_status(name).get("problem") or ""))


def check_lost_key_is_free(cluster: Cluster) -> None:
    assert cluster.query("INSERT INTO orders VALUES (100) RETURNING id") == [(100,)]
    assert cluster.query(ORDERS_QUERY) == [(0,), (1,), (100,)]
    cluster.tier(evict=True)
    for engine in ("postgres", "query-server", "duckdb"):
        assert cluster.query(ORDERS_QUERY, engine) == [(0,), (1,), (100,)]


def test_cluster_continues_from_what_the_log_kept(start_cluster, tmp_path: Path) -> None:
    cluster = create_orders(start_cluster)
    with lose_commits(cluster, tmp_path / "backup"):
        # The manifest gets an epoch that the log loses too.
        cluster.restart_node("metadata-0")
    cluster.run_command("log accept-data-loss-risk")
    check_lost_key_is_free(cluster)


def test_nodes_that_are_paused_during_the_override_drop_lost_commits(start_cluster, tmp_path: Path) -> None:
    cluster = create_orders(start_cluster)
    with lose_commits(cluster, tmp_path / "backup"):
        cluster.pause_node("pageserver-0", "transcoder-0")
    cluster.run_command("log accept-data-loss-risk")
    cluster.resume_node("pageserver-0", "transcoder-0")
    check_lost_key_is_free(cluster)


def test_log_that_is_behind_its_bucket_stays_fenced_until_a_restore(start_cluster, tmp_path: Path) -> None:
    cluster = create_orders(start_cluster)
    with lose_commits(cluster, tmp_path / "backup"):
        cluster.tier()
    with pytest.raises(CommandError, match="waterline restore"):
        cluster.run_command("log accept-data-loss-risk")
    with pytest.raises(psycopg.Error):
        cluster.query("INSERT INTO orders VALUES (2)")
    cluster.stop()
    for name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.delete_node_data(name)
    cluster.run_command("restore")
    cluster.start()
    assert cluster.query(ORDERS_QUERY) == [(order_id,) for order_id in (0, 1, *LOST_IDS)]
