"""Hot rows must stay readable in an outage of the object store, also after a restart of the nodes that serve them."""

import psycopg
import pytest

from harness import Cluster, wait_until

# The lock needs a page server, also if the compute node has cached the row.
QUERY = "SELECT id FROM orders WHERE id = 1 FOR UPDATE"


def check_read_after_restart(cluster: Cluster, role: str, is_store_failing: bool) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    cluster.tier(evict=role == "compute")
    # Caches the row again if it was evicted.
    cluster.query(QUERY)
    cluster.query("CREATE TABLE events AS SELECT generate_series(1, 20000) AS id; CREATE SEQUENCE numbers")
    if is_store_failing:
        cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
    assert cluster.query(QUERY) == [(1,)]
    cluster.kill_node(*cluster.get_node_names(role))
    cluster.restart_node(*cluster.get_node_names(role), is_waiting=False)

    def read_orders() -> list:
        with cluster.connect_postgres(connect_timeout=5, options="-c statement_timeout=5s") as connection:
            return connection.execute(QUERY).fetchall()

    timeout_seconds = 20 if is_store_failing else 120
    assert wait_until(read_orders, "a read of orders", timeout_seconds, (psycopg.Error,)) == [(1,)]
    cluster.query("LOCK TABLE orders; INSERT INTO orders VALUES (2)")
    cluster.query("SELECT setval('numbers', 5)")
    assert cluster.query("SELECT count(DISTINCT id) FROM events") == [(20_000,)]
    cluster.set_object_store_faults({})
    cluster.tier(evict=True)
    assert cluster.query("SELECT id FROM orders ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("role", ["compute", "pageserver"])
def test_hot_row_is_read_after_a_restart_in_an_outage(start_cluster, role: str):
    check_read_after_restart(start_cluster(computes=1), role, is_store_failing=True)


@pytest.mark.parametrize("role", ["compute", "pageserver"])
def test_hot_row_is_read_after_a_restart_control(start_cluster, role: str):
    check_read_after_restart(start_cluster(computes=1), role, is_store_failing=False)
