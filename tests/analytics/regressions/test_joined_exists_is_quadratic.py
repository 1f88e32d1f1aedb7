"""A NOT EXISTS that is fast locally must not be offloaded if a query server would compare all pairs of rows."""

import pytest

from harness import Cluster
from harness.offload import fetch_offloaded

SETUP = """
CREATE TABLE stores (id int PRIMARY KEY, name text);
INSERT INTO stores SELECT n, 'store ' || n FROM generate_series(0, 3) n;
CREATE TABLE orders (id bigint PRIMARY KEY, store_id int, amount numeric(12, 2));
INSERT INTO orders SELECT n, n % 4, n * 104729 % 1000003 / 100.0 FROM generate_series(1::bigint, 600000) n;
ANALYZE stores, orders
"""
LARGEST_ORDERS = """
SELECT count(*) FROM orders WHERE NOT EXISTS (
    SELECT FROM stores JOIN orders AS other ON other.store_id = stores.id
    WHERE stores.id = orders.store_id AND other.amount > orders.amount
)
"""


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SETUP)
    shared_cluster.tier()
    return shared_cluster


def test_largest_order_of_each_store(cluster: Cluster) -> None:
    assert "Not Offloaded" in str(cluster.query(f"EXPLAIN {LARGEST_ORDERS}"))
    assert cluster.query(LARGEST_ORDERS) == [(4,)]


def test_join_with_smaller_table_is_offloaded(cluster: Cluster) -> None:
    sql = LARGEST_ORDERS.replace("stores.id = orders.store_id", "other.id = orders.id")
    with cluster.connect_postgres() as connection:
        assert fetch_offloaded(cluster, connection, sql) == [(600_000,)]
