"""A correlated subquery that a query server answers at once must not get a quadratic local plan."""

import psycopg
import pytest

from harness import Cluster

SETUP = """
CREATE TABLE orders (id bigint PRIMARY KEY, region int, day date, amount int);
INSERT INTO orders SELECT n, n % 3, date '2024-01-01' + n % 40, n FROM generate_series(1, 400000) n;
ANALYZE orders
"""
REPORT = "SELECT count(*) FROM orders WHERE {}"
# The value is a condition and the number of orders that meet it.
CASES = {
    "running_average": (
        "amount > (SELECT avg(amount) FROM orders AS other WHERE region = orders.region AND day <= orders.day)",
        199_998,
    ),
    "null_safe_key": (
        "amount = (SELECT max(amount) FROM orders AS other WHERE region IS NOT DISTINCT FROM orders.region)",
        3,
    ),
}


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SETUP)
    shared_cluster.tier()
    return shared_cluster


def fetch_outcome(cluster: Cluster, condition: str) -> int | str | None:
    """Returns the count, or the SQLSTATE of its query."""
    with cluster.connect_postgres() as connection:
        connection.execute("SET statement_timeout = '60s'")
        try:
            return connection.execute(REPORT.format(condition)).fetchall()[0][0]
        except psycopg.Error as error:
            return error.sqlstate


@pytest.mark.parametrize("name", CASES)
def test_report_finishes(cluster: Cluster, name: str) -> None:
    condition, expected_count = CASES[name]
    assert fetch_outcome(cluster, condition) == expected_count


@pytest.mark.parametrize(
    "subquery",
    [
        "SELECT max(amount) FROM orders AS other WHERE region = orders.region AND amount < orders.amount",
        "SELECT sum(day - orders.day) FROM orders AS other"
        " WHERE region = orders.region AND amount BETWEEN orders.amount - 9 AND orders.amount",
    ],
)
def test_aggregate_with_bounded_index_scan_stays_local(cluster: Cluster, subquery: str) -> None:
    cluster.query("CREATE INDEX by_amount ON orders (region, amount)")
    try:
        assert "Not Offloaded" in str(cluster.query("EXPLAIN " + REPORT.format(f"amount > ({subquery})")))
    finally:
        cluster.query("DROP INDEX by_amount")
