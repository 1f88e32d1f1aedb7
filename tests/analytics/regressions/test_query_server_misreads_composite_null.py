"""IS NULL and IS NOT NULL on a composite value test its fields. The query server must do so too."""

import pytest

from harness import Cluster

SCHEMA = """
CREATE TYPE refund_details AS (amount numeric, reason text);
CREATE TABLE orders (id int PRIMARY KEY, refund refund_details, tags text[]);
INSERT INTO orders VALUES
    (1, (20, 'damaged'), '{gift,sale}'), (2, (5, NULL), '{gift,NULL}'), (3, (NULL, NULL), '{NULL}'), (4, NULL, NULL),
    (5, (1, ''), '{}'), (6, (NULL, E',",\\n'), '{}'), (7, (2, E'",,\\\\)\\n'), '{}')"""


@pytest.fixture(scope="module")
def order_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


def format_query(condition: str) -> str:
    return f"SELECT id FROM orders WHERE {condition} ORDER BY id"


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("refund IS NULL", [(3,), (4,)]),
        ("refund IS NOT NULL", [(1,), (5,), (7,)]),
        ("coalesce(refund, refund) IS NULL", [(3,), (4,)]),
        ("(id, refund) IS NOT NULL AND id < 5", [(1,), (2,), (3,)]),
    ],
)
def test_null_test_examines_fields(order_cluster: Cluster, condition: str, expected: list[tuple[int]]) -> None:
    assert order_cluster.query(format_query(condition)) == expected
    assert order_cluster.query(format_query(condition), "query-server") == expected


@pytest.mark.parametrize("condition", ["tags IS NULL", "tags IS NOT NULL"])
def test_null_test_of_array_control(order_cluster: Cluster, condition: str) -> None:
    query = format_query(condition)
    assert order_cluster.query(query, "query-server") == order_cluster.query(query)
