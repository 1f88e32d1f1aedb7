"""A subscriber that lists every compute node must keep receiving changes while one of them is cut off from the log."""

import time
from contextlib import suppress

import psycopg

from harness.change_feed import create_subscription
from harness.network import create_network
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres

RETRY_TIMEOUT_SECONDS = 5
FAILOVER_TIMEOUT_SECONDS = 24 * RETRY_TIMEOUT_SECONDS
SUBSCRIBER_SETTINGS = ("wal_receiver_timeout=10s", "wal_retrieve_retry_interval=1s")


def count_subscriber_rows(start_cluster) -> int:
    """Inserts one row before a partition of the subscriber's compute node, and one on another node during it."""
    cluster = start_cluster({"settings.retry_timeout_ms": RETRY_TIMEOUT_SECONDS * 1000})
    with (
        create_network(cluster) as network,
        run_stock_postgres(*SUBSCRIBER_SETTINGS) as url,
        psycopg.connect(url, autocommit=True) as subscriber,
    ):

        def count_rows() -> int:
            return subscriber.execute("SELECT count(*) FROM orders").fetchall()[0][0]

        cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE PUBLICATION shop FOR TABLE orders")
        subscriber.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        create_subscription(cluster, subscriber, "shop")
        cluster.query("INSERT INTO orders VALUES (1)")
        is_confirmed = "SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn >= pg_current_wal_lsn()"
        with cluster.connect_postgres(1) as connection:
            wait_until(lambda: connection.execute(is_confirmed).rowcount, "the confirmation of the first row")
            time.sleep(1)
            network.isolate_node("compute-0")
            connection.execute("INSERT INTO orders VALUES (2)")
        with suppress(TimeoutError):
            wait_until(lambda: count_rows() == 2, "the second row", FAILOVER_TIMEOUT_SECONDS)
        row_count = count_rows()
        network.heal()
        return row_count


def test_subscriber_leaves_cut_off_node(start_cluster) -> None:
    assert count_subscriber_rows(start_cluster) == 2
