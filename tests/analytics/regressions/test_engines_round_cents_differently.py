"""Each engine rounds to cents by its own rules, through the catalog as on plain Parquet."""

import pytest

from harness import Cluster
from harness.parquet_control import attach_with_control

DIFFERING_EXPRESSIONS = [
    ("clickhouse", "CAST(total * tax_rate AS decimal(12,2))"),
    ("polars", "CAST(total * tax_rate AS decimal(12,2))"),
    ("duckdb", "CAST(round(total / 2, 2) AS decimal(12,2))"),
]


@pytest.fixture(scope="module")
def order_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE TABLE orders (id int PRIMARY KEY, total numeric(12,2) NOT NULL, tax_rate numeric(5,4) NOT NULL);
        INSERT INTO orders VALUES (1, 1.50, 0.19), (2, 19.99, 0.19), (3, 2.01, 0.19);
    """)
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize(("engine_name", "expression"), DIFFERING_EXPRESSIONS)
def test_rounded_amounts_equal_control(order_cluster: Cluster, engine_name: str, expression: str) -> None:
    with attach_with_control(order_cluster, engine_name, "orders") as engine:
        engine.assert_dialect_differs(f"SELECT {expression} AS amount FROM orders ORDER BY id")
        engine.assert_equals_postgres("SELECT round(total * tax_rate, 2) AS amount FROM orders ORDER BY id")
