"""IN and EXISTS on the query server, with a subquery that has no FROM clause."""

import pytest

from harness import Cluster


@pytest.fixture(scope="module")
def orders_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2)")
    return shared_cluster


@pytest.mark.parametrize(
    "condition",
    [
        "id NOT IN (SELECT 1)",
        "id = 3 OR EXISTS (SELECT WHERE id > 1)",
        "id > ALL (SELECT 1)",
        "id = 3 OR (id, 0) > ANY (SELECT 1, 0)",
        "id = 3 OR NOT EXISTS (SELECT FROM (SELECT) AS empty WHERE id = 1)",
    ],
)
def test_subquery_without_from(orders_cluster: Cluster, condition: str) -> None:
    assert orders_cluster.query(f"SELECT id FROM orders WHERE {condition}", "query-server") == [(2,)]


def test_subquery_with_from_control(orders_cluster: Cluster) -> None:
    sql = "SELECT id FROM orders WHERE id NOT IN (SELECT 1 FROM orders)"
    assert orders_cluster.query(sql, "query-server") == [(2,)]
