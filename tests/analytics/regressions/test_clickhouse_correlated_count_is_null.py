"""In ClickHouse a correlated `count(*)` of no rows is NULL, through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("""
        CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE refunds (id int PRIMARY KEY, order_id int NOT NULL);
        INSERT INTO orders VALUES (1), (2), (3);
        INSERT INTO refunds VALUES (10, 2);
    """)
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "clickhouse", "orders", "refunds") as engine:
        yield engine


def build_query(condition: str) -> str:
    matching_refunds = "FROM refunds r WHERE r.order_id = o.id"
    return f"SELECT o.id FROM orders o WHERE {condition.format(matching_refunds)} ORDER BY o.id"


def test_correlated_count_equals_control(engine: ControlledEngine) -> None:
    engine.assert_dialect_differs(build_query("(SELECT count(*) {}) = 0"))


def test_not_exists_equals_postgres(engine: ControlledEngine) -> None:
    engine.assert_equals_postgres(build_query("NOT EXISTS (SELECT 1 {})"))
