"""The query server runs grouping sets with a subquery as a key, beside a subquery that is no copy of that key."""

import pytest

from harness import Cluster

KEY = "(SELECT name FROM regions WHERE regions.id = region_id)"


@pytest.fixture(scope="module")
def order_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE TABLE regions (id int PRIMARY KEY, name text); INSERT INTO regions VALUES (1, 'north'), (2, 'south');
        CREATE TABLE orders (region_id int, total int); INSERT INTO orders VALUES (1, 25), (2, 75)""")
    return shared_cluster


def check_shares(cluster: Cluster, divisor: str) -> None:
    query = f"SELECT {KEY}, 100 * sum(total) / {divisor} FROM orders GROUP BY ROLLUP (1) ORDER BY 2"
    assert cluster.query(query, "query-server") == [("north", 25), ("south", 75), (None, 100)]


def test_share_of_subquery_total(order_cluster: Cluster) -> None:
    check_shares(order_cluster, "(SELECT sum(total) FROM orders)")


def test_share_of_constant_control(order_cluster: Cluster) -> None:
    check_shares(order_cluster, "100")
