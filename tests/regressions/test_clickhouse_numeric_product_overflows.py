"""A product of `numeric` columns must be right in ClickHouse, or fail."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


def compare_product(cluster: Cluster, table: str, column_type: str, factors: list[int]) -> None:
    columns = ", ".join(f"{factor}::{column_type} AS factor_{index}" for index, factor in enumerate(factors))
    product = " * ".join(f"factor_{index}" for index in range(len(factors)))
    cluster.query(f"CREATE TABLE {table} AS SELECT {columns}")
    cluster.tier()
    [(expected,)] = cluster.query(f"SELECT {product} FROM {table}")
    with attach_engine(cluster, "clickhouse") as reader:
        try:
            [(actual,)] = reader.execute_sql(f"SELECT toString({product}) FROM {reader.format_table_name(table)}")
        except Exception as error:
            assert "out of bounds" in str(error) or "overflow" in str(error).lower()
            return
    assert float(actual) == pytest.approx(float(expected))


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_product_of_four_token_amounts(shared_cluster: Cluster) -> None:
    compare_product(shared_cluster, "tokens", "numeric(38,18)", [2000, 50, 1, 1])


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_product_of_three_plain_numerics(shared_cluster: Cluster) -> None:
    compare_product(shared_cluster, "volumes", "numeric", [500_000, 500_000, 500_000])


def test_small_product_control(shared_cluster: Cluster) -> None:
    compare_product(shared_cluster, "small_volumes", "numeric", [500, 500, 500])
