"""`statement_timeout` ends a statement while the page servers are down, also inside a savepoint."""

import time

import psycopg
import pytest

from harness import Cluster

MAX_STATEMENT_SECONDS = 10


def measure_failed_update(cluster: Cluster, begin_statement: str) -> float:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 0)")
    connection = cluster.connect_postgres()
    connection.execute(f"SET statement_timeout = '1s'; {begin_statement}")
    cluster.kill_node(*cluster.get_node_names("pageserver"))
    start_time = time.monotonic()
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute("UPDATE orders SET amount = 1 WHERE id = 1")
    connection.close()
    return time.monotonic() - start_time


def test_statement_in_savepoint_ends_at_its_timeout(cluster: Cluster):
    assert measure_failed_update(cluster, "BEGIN; SAVEPOINT attempt") < MAX_STATEMENT_SECONDS


def test_statement_without_savepoint_ends_at_its_timeout_control(cluster: Cluster):
    assert measure_failed_update(cluster, "BEGIN") < MAX_STATEMENT_SECONDS


def test_rollback_of_nested_savepoints_releases_its_locks_after_the_outage(cluster: Cluster):
    cluster.query(
        "CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders SELECT generate_series(1, 20), 0"
    )
    page_servers = cluster.get_node_names("pageserver")
    with cluster.connect_postgres() as connection, cluster.connect_postgres() as other:
        connection.execute("BEGIN; SAVEPOINT outermost")
        for order_id in range(1, 21):
            connection.execute(f"SAVEPOINT nested; UPDATE orders SET amount = 1 WHERE id = {order_id}")
        cluster.pause_node(*page_servers)
        try:
            start_time = time.monotonic()
            connection.execute("ROLLBACK TO outermost")
            assert time.monotonic() - start_time < MAX_STATEMENT_SECONDS
        finally:
            cluster.resume_node(*page_servers)
        other.execute("SET lock_timeout = '60s'; UPDATE orders SET amount = 2 WHERE id > 1")
        connection.execute("UPDATE orders SET amount = 3 WHERE id = 1; COMMIT")
    assert cluster.query("SELECT amount, count(*) FROM orders GROUP BY 1 ORDER BY 1") == [(2, 19), (3, 1)]
