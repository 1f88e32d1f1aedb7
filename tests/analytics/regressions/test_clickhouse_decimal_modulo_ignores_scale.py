"""ClickHouse's `%` ignores a decimal's scale, through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("""
        CREATE TABLE refunds (id int PRIMARY KEY, amount numeric(12,2) NOT NULL);
        INSERT INTO refunds VALUES (1, 500.00), (2, 37.00), (3, 19.99);
    """)
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "clickhouse", "refunds") as engine:
        yield engine


@pytest.mark.parametrize("condition", ["amount % 100 = 0", "amount % 1 <> 0"])
def test_remainder_equals_control(engine: ControlledEngine, condition: str) -> None:
    engine.assert_dialect_differs(f"SELECT * FROM refunds WHERE {condition} ORDER BY id")


def test_operands_of_one_scale_equal_postgres(engine: ControlledEngine) -> None:
    engine.assert_equals_postgres("SELECT * FROM refunds WHERE amount % CAST(100 AS decimal(12,2)) = 0 ORDER BY id")
