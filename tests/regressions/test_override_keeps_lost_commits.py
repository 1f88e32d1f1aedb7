"""After `accept-data-loss-risk` with an old disk, no role may keep the commits that the log has lost."""

import shutil

import psycopg
import pytest

from harness import Cluster, wait_until


@pytest.mark.xfail(reason="known issue", strict=True)
def test_cluster_continues_from_what_the_log_kept(start_cluster, tmp_path) -> None:
    settings = {"settings.fold_interval_ms": 3_600_000, "settings.retry_timeout_ms": 3000}
    cluster: Cluster = start_cluster(settings, computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (0)")
    leader = cluster.get_leader()
    old, lagging = (name for name in cluster.get_node_names("log") if name != leader)
    cluster.query("INSERT INTO orders VALUES (1)")
    cluster.kill_node(lagging)
    shutil.copytree(cluster.directory / old, tmp_path / "backup", ignore=shutil.ignore_patterns("*.spare"))
    with cluster.connect_postgres() as connection:
        for order_id in range(100, 300):
            connection.execute(f"INSERT INTO orders VALUES ({order_id})")

    cluster.kill_node(leader, old)
    cluster.delete_node_data(old)
    shutil.copytree(tmp_path / "backup", cluster.directory / old, dirs_exist_ok=True)
    cluster.restart_node(old, lagging, is_waiting=False)
    for name in (old, lagging):
        wait_until(lambda name=name: "accept-data-loss-risk" in (cluster.get_node_status(name).get("problem") or ""))
    cluster.run_command("log accept-data-loss-risk")

    def insert_lost_order() -> list:
        return cluster.query("INSERT INTO orders VALUES (100) RETURNING id")

    wait_until(insert_lost_order, "an insert of a key that the log has lost", 15, ignored_errors=(psycopg.Error,))
    assert cluster.query("SELECT id FROM orders ORDER BY id") == [(0,), (1,), (100,)]
