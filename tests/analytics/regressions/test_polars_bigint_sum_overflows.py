"""Polars sums a `bigint` column in 64 bits, through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("CREATE TABLE transfers AS SELECT id, 1e18::bigint AS amount FROM generate_series(1, 10) id")
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "polars", "transfers") as engine:
        yield engine


def test_sum_above_64_bits_equals_control(engine: ControlledEngine) -> None:
    engine.assert_dialect_differs("SELECT sum(amount) FROM transfers")


def test_small_sum_and_decimal_sum_equal_postgres(engine: ControlledEngine) -> None:
    engine.assert_equals_postgres("SELECT sum(amount) FROM transfers WHERE id < 10")
    engine.assert_equals_postgres("SELECT sum(amount::decimal(38,0)) FROM transfers")
