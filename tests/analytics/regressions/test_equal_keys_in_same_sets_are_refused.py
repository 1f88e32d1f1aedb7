"""Two equal output columns as grouping keys, where every grouping set contains both or neither."""

from collections import Counter

import pytest

from harness import Cluster


@pytest.fixture(scope="module")
def orders_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("CREATE TABLE orders (id int PRIMARY KEY, region int, amount int)")
    shared_cluster.query("INSERT INTO orders VALUES (1, 1, 10), (2, 2, 20), (3, 1, 5), (4, NULL, 7)")
    return shared_cluster


def assert_equal_rows(cluster: Cluster, clause: str) -> None:
    sql = f"SELECT region AS area, region AS site, sum(amount) FROM orders GROUP BY {clause}"
    assert Counter(cluster.query(sql, "query-server")) == Counter(cluster.query(sql))


@pytest.mark.parametrize(
    "clause",
    ["area, site, ROLLUP (id)", "ROLLUP ((area, site))", "ROLLUP (id, (1, 2))", "GROUPING SETS ((area, site), ())"],
)
def test_equal_keys_in_same_sets(orders_cluster: Cluster, clause: str) -> None:
    assert_equal_rows(orders_cluster, clause)


def test_one_key_control(orders_cluster: Cluster) -> None:
    assert_equal_rows(orders_cluster, "area, ROLLUP (id)")
