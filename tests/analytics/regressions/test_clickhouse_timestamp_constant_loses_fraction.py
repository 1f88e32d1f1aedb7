"""ClickHouse drops the fraction of a typed timestamp constant, through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("""
        CREATE TABLE orders (id int PRIMARY KEY, created_at timestamptz NOT NULL);
        INSERT INTO orders VALUES (1, '2023-03-15'), (2, '2023-03-31 23:59:59.5'), (3, '2023-04-01');
    """)
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "clickhouse", "orders") as engine:
        yield engine


def build_query(upper_bound: str) -> str:
    period_end = "'2023-03-31 23:59:59.999999'"
    return f"SELECT id FROM orders WHERE created_at <= {upper_bound.format(period_end)} ORDER BY id"


@pytest.mark.parametrize("upper_bound", ["TIMESTAMP {}", "{}::timestamp"])
def test_typed_constant_equals_control(engine: ControlledEngine, upper_bound: str) -> None:
    engine.assert_dialect_differs(build_query(upper_bound))


def test_untyped_constant_equals_postgres(engine: ControlledEngine) -> None:
    engine.assert_equals_postgres(build_query("{}"))
