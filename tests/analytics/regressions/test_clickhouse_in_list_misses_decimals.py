"""ClickHouse's `IN` misses some decimal constants, through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("""
        CREATE TABLE refunds (id int PRIMARY KEY, amount numeric(12,2));
        INSERT INTO refunds VALUES (1, 19.99), (2, 4.35), (3, 9.99), (4, 19.98), (5, 4.34);
    """)
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "clickhouse", "refunds") as engine:
        yield engine


@pytest.mark.parametrize("operator", ["IN", "NOT IN"])
def test_list_of_decimal_constants_equals_control(engine: ControlledEngine, operator: str) -> None:
    engine.assert_dialect_differs(f"SELECT * FROM refunds WHERE amount {operator} (19.99, 4.35, 9.99) ORDER BY id")


def test_equalities_and_quoted_constants_equal_postgres(engine: ControlledEngine) -> None:
    for condition in ("amount = 19.99 OR amount = 4.35 OR amount = 9.99", "amount IN ('19.99', '4.35', '9.99')"):
        engine.assert_equals_postgres(f"SELECT * FROM refunds WHERE {condition} ORDER BY id")
