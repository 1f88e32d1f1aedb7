"""Polars sums an `integer` column in 32 bits, through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control
from harness.readers import attach_engine


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("CREATE TABLE orders AS SELECT id, 1000000 AS cents FROM generate_series(1, 3000) id")
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "polars", "orders") as engine:
        yield engine


def test_sum_above_32_bits_equals_control(engine: ControlledEngine) -> None:
    engine.assert_dialect_differs("SELECT sum(cents) FROM orders")


def test_bigint_sum_equals_postgres(engine: ControlledEngine) -> None:
    engine.assert_equals_postgres("SELECT sum(cents::bigint) FROM orders")


def test_filters_on_integer_columns(shared_cluster: Cluster) -> None:
    for statement in (
        "CREATE TABLE items AS SELECT generate_series(-3, -1) AS id",
        "ALTER TABLE items ADD quantity smallint DEFAULT -7; INSERT INTO items VALUES (1, 1), (2147483647, NULL)",
        "DELETE FROM items WHERE id = -2",
    ):
        shared_cluster.query(statement)
        shared_cluster.tier()
    with attach_engine(shared_cluster, "polars") as reader:
        for condition in ("id < 0", "id = -1", "id > 1", "id < 3000000000", "quantity = -7", "quantity > 0"):
            expected = shared_cluster.query(f"SELECT * FROM items WHERE {condition} ORDER BY id")
            assert sorted(reader.read_rows("items", condition)) == expected, condition
