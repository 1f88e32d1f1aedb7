"""An offloaded SELECT DISTINCT removes duplicates of an expression's operands instead of the expression's values."""

from collections import Counter

import pytest

from harness import Cluster
from harness.offload import fetch_offloaded

SETUP = """
CREATE TABLE orders (id bigint PRIMARY KEY, region int, status text, refunded_at timestamptz, amount numeric(12, 2));
INSERT INTO orders
SELECT n, n % 4, (ARRAY['paid', 'shipped', 'refunded', 'cancelled'])[n / 4 % 4 + 1],
       CASE WHEN n % 101 = 0 THEN timestamptz '2024-01-01' + n % 300 * interval '1 day' END, n % 50
FROM generate_series(1, 200000) n;
ANALYZE orders
"""
QUERIES = {
    "null_test": "SELECT DISTINCT region, refunded_at IS NOT NULL FROM orders",
    "in_list": "SELECT DISTINCT region, status IN ('refunded', 'cancelled') FROM orders",
    "least": "SELECT DISTINCT least(amount, 10.00) FROM orders",
    "is_distinct_from": "SELECT DISTINCT status IS DISTINCT FROM 'paid' FROM orders",
}


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SETUP)
    return shared_cluster


def check_distinct_rows(cluster: Cluster, sql: str) -> None:
    with cluster.connect_postgres() as connection:
        rows = fetch_offloaded(cluster, connection, sql)
        connection.execute("SET waterline.enable_offload = off")
        expected_rows = set(connection.execute(sql.replace("SELECT DISTINCT", "SELECT")).fetchall())
    assert len(rows) == len(expected_rows), f"SELECT DISTINCT repeats {Counter(rows).most_common(2)}"
    assert set(rows) == expected_rows


@pytest.mark.parametrize("name", QUERIES)
def test_distinct_returns_each_row_once(cluster: Cluster, name: str) -> None:
    check_distinct_rows(cluster, QUERIES[name])


@pytest.mark.parametrize("expression", ["(id > 0 OR id IS NULL) IS TRUE", "nullif(id, id)", "amount::text", "1 + 1"])
def test_distinct_compares_results(cluster: Cluster, expression: str) -> None:
    cluster.query("CREATE TABLE IF NOT EXISTS sales (id, amount) AS VALUES (1, 1.0), (2, 1.00), (3, NULL), (4, NULL)")
    sql = f"SELECT DISTINCT {expression} FROM sales"
    with cluster.connect_postgres() as connection:
        expected_rows = connection.execute(sql).fetchall()
        connection.execute("SET waterline.offload_min_rows = 0")
        assert Counter(fetch_offloaded(cluster, connection, sql)) == Counter(expected_rows)
