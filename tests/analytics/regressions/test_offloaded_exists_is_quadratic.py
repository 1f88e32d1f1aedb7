"""An offloaded EXISTS with an equality and an inequality visits every pair of rows with equal keys."""

import psycopg
import pytest

from harness import Cluster
from harness.offload import fetch_offloaded

SETUP = """
CREATE TABLE orders (id bigint PRIMARY KEY, region int, amount numeric(12, 2));
INSERT INTO orders SELECT n, n % 4, n * 104729 % 1000003 / 100.0 FROM generate_series(1::bigint, 600000) n;
ANALYZE orders
"""
# The largest orders of each region. PostgreSQL stops at the first larger order, and needs about a second.
LARGEST_ORDERS = """
SELECT region, count(*) FROM orders
WHERE NOT EXISTS (SELECT FROM orders AS other WHERE other.region = orders.region AND other.amount > orders.amount)
GROUP BY 1 ORDER BY 1
"""
EXPECTED_ROWS = [(region, 1) for region in range(4)]


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SETUP)
    shared_cluster.tier()
    return shared_cluster


def fetch_outcome(cluster: Cluster, settings: str) -> object:
    with cluster.connect_postgres() as connection:
        connection.execute(f"SET statement_timeout = '45s'; {settings}")
        try:
            return connection.execute(LARGEST_ORDERS).fetchall()
        except psycopg.errors.QueryCanceled as error:
            return str(error)


def test_largest_order_of_each_region(cluster: Cluster) -> None:
    assert fetch_outcome(cluster, "") == EXPECTED_ROWS


def test_largest_order_by_an_outer_join(cluster: Cluster) -> None:
    sql = """SELECT orders.region, count(*) FROM orders
             LEFT JOIN orders AS other ON other.region = orders.region AND other.amount > orders.amount
             WHERE other.amount IS NULL GROUP BY 1 ORDER BY 1"""
    assert "Not Offloaded" in str(cluster.query(f"EXPLAIN {sql}"))
    assert cluster.query(sql) == EXPECTED_ROWS


@pytest.mark.parametrize(
    "condition",
    [
        "EXISTS (SELECT FROM orders AS other WHERE other.region = orders.region AND other.amount <> orders.amount)",
        "id < 5 OR EXISTS (SELECT FROM orders AS other WHERE other.region = orders.region AND other.id < orders.id)",
        "EXISTS (SELECT FROM orders AS other WHERE other.amount < orders.amount)",
        "amount > ANY (SELECT amount FROM orders)",
        "region IN (SELECT region FROM orders AS other WHERE other.amount > orders.amount)",
        "0 < (SELECT amount FROM orders AS other WHERE region = orders.region AND id < orders.id ORDER BY id LIMIT 1)",
    ],
)
def test_other_pairwise_condition_stays_local(cluster: Cluster, condition: str) -> None:
    assert "Not Offloaded" in str(cluster.query(f"EXPLAIN SELECT count(*) FROM orders WHERE {condition}"))


@pytest.mark.parametrize(
    ("condition", "expected_count"),
    [("other.id = orders.id AND other.amount > orders.amount", 0), ("other.region = orders.region", 600_000)],
)
def test_linear_subquery_is_offloaded(cluster: Cluster, condition: str, expected_count: int) -> None:
    sql = f"SELECT count(*) FROM orders WHERE EXISTS (SELECT FROM orders AS other WHERE {condition})"
    with cluster.connect_postgres() as connection:
        assert fetch_offloaded(cluster, connection, sql) == [(expected_count,)]
