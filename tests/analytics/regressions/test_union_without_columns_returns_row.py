"""A UNION of two empty results is empty, also if its select lists are."""

import pytest

from harness import Cluster

SCHEMA = """
CREATE TABLE refunds (id int PRIMARY KEY, order_id int);
CREATE TABLE disputes (id int PRIMARY KEY, order_id int);
INSERT INTO refunds VALUES (1, 10);
INSERT INTO disputes VALUES (1, 20)"""
QUERY = """
SELECT EXISTS (
    SELECT {columns} FROM refunds WHERE order_id = {order_id}
    {operator} SELECT {columns} FROM disputes WHERE order_id = {order_id})"""


@pytest.fixture(scope="module")
def refund_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


def test_union_of_empty_results_is_empty(refund_cluster: Cluster) -> None:
    query = QUERY.format(columns="", operator="UNION", order_id=30)
    assert refund_cluster.query(query) == [(False,)]
    assert refund_cluster.query(query, "query-server") == [(False,)]


@pytest.mark.parametrize(("columns", "operator"), [("1", "UNION"), ("", "UNION ALL")])
@pytest.mark.parametrize(("order_id", "expected"), [(20, True), (30, False)])
def test_other_unions_control(
    refund_cluster: Cluster, columns: str, operator: str, order_id: int, expected: bool
) -> None:
    query = QUERY.format(columns=columns, operator=operator, order_id=order_id)
    assert refund_cluster.query(query) == [(expected,)]
    assert refund_cluster.query(query, "query-server") == [(expected,)]
