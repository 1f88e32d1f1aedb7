"""An amount that is rounded to cents must be the same in an Iceberg engine and in PostgreSQL."""

import pytest

from harness import Cluster
from harness.readers import PolarsReader, SqlReader, attach_engine

DIFFERING_EXPRESSIONS = [
    ("clickhouse", "CAST(total * tax_rate AS decimal(12,2))"),
    ("polars", "CAST(total * tax_rate AS decimal(12,2))"),
    ("duckdb", "round(total / 2, 2)"),
]


@pytest.fixture(scope="module")
def order_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE TABLE orders (id int PRIMARY KEY, total numeric(12,2) NOT NULL, tax_rate numeric(5,4) NOT NULL);
        INSERT INTO orders VALUES (1, 1.50, 0.19), (2, 19.99, 0.19), (3, 2.01, 0.19);
    """)
    shared_cluster.tier()
    return shared_cluster


def assert_equal_amounts(cluster: Cluster, engine: str, expression: str) -> None:
    sql = f"SELECT {expression} AS amount FROM {{}} ORDER BY id"
    with attach_engine(cluster, engine) as reader:
        if isinstance(reader, PolarsReader):
            rows = reader.scan_table(("public", "orders")).sql(sql.format("self")).collect().rows()
        else:
            assert isinstance(reader, SqlReader)
            rows = reader.execute_sql(sql.format(reader.format_table_name("orders")))
    expected_rows = cluster.query(sql.format("orders"))
    assert [f"{amount:.2f}" for (amount,) in rows] == [f"{amount:.2f}" for (amount,) in expected_rows]


@pytest.mark.parametrize(("engine", "expression"), DIFFERING_EXPRESSIONS)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_rounded_amounts_are_equal(order_cluster: Cluster, engine: str, expression: str) -> None:
    assert_equal_amounts(order_cluster, engine, expression)


@pytest.mark.parametrize("engine", ["clickhouse", "polars", "duckdb"])
def test_rounded_amounts_are_equal_control(order_cluster: Cluster, engine: str) -> None:
    assert_equal_amounts(order_cluster, engine, "round(total * tax_rate, 2)")
