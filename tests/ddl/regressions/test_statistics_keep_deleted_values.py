"""Deleted values leave the planner statistics within `max_purge_delay_seconds`."""

import time

import pytest

from harness import Cluster

# Shortens the test. The default is 28 days.
PURGE_DELAY_SECONDS = 15
SETTINGS = {"settings.max_purge_delay_seconds": PURGE_DELAY_SECONDS, "settings.retention_seconds": 10}
STATISTICS_QUERY = "SELECT tablename FROM pg_stats WHERE most_common_vals::text LIKE '%erased@example.com%' ORDER BY 1"


def create_orders(cluster: Cluster) -> None:
    cluster.query(
        """CREATE TABLE orders (id int PRIMARY KEY, email text) PARTITION BY RANGE (id);
           CREATE TABLE old_orders PARTITION OF orders FOR VALUES FROM (0) TO (100);
           CREATE TABLE new_orders PARTITION OF orders FOR VALUES FROM (100) TO (200);
           INSERT INTO orders SELECT generate_series(1, 20), 'erased@example.com';
           INSERT INTO orders SELECT generate_series(101, 120), 'kept@example.com';
           ANALYZE orders"""
    )
    # The purger's rounds process the inserts meanwhile.
    time.sleep(PURGE_DELAY_SECONDS - 2)
    assert cluster.query(STATISTICS_QUERY) == [("old_orders",), ("orders",)]


def check_statistics(cluster: Cluster) -> None:
    time.sleep(PURGE_DELAY_SECONDS + 3)
    assert cluster.query(STATISTICS_QUERY) == []


def delete_and_restart(cluster: Cluster, is_restored: bool) -> None:
    create_orders(cluster)
    cluster.query("DELETE FROM orders WHERE id < 100")
    cluster.tier()
    cluster.stop()
    if is_restored:
        for node_name in set(cluster.get_node_names()) - {"object-store"}:
            cluster.delete_node_data(node_name)
        cluster.run_command("restore")
    cluster.start()
    check_statistics(cluster)


def test_delete_before_restore(start_cluster):
    delete_and_restart(start_cluster(SETTINGS, computes=1), is_restored=True)


@pytest.mark.parametrize("partitions", ["old_orders", "old_orders, new_orders"])
def test_dropped_partition(start_cluster, partitions: str):
    cluster = start_cluster(SETTINGS, computes=1)
    create_orders(cluster)
    cluster.query(f"DROP TABLE {partitions}")
    check_statistics(cluster)


def test_delete_before_restart_control(start_cluster):
    delete_and_restart(start_cluster(SETTINGS, computes=1), is_restored=False)
