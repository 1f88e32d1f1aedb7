"""Polars rounds a constant to `real` before it compares, through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("CREATE TABLE ratings AS SELECT 4.7::real AS score, 4.7::float8 AS precise_score")
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "polars", "ratings") as engine:
        yield engine


def test_real_column_equals_control(engine: ControlledEngine) -> None:
    engine.assert_dialect_differs("SELECT precise_score FROM ratings WHERE score >= 4.7")


@pytest.mark.parametrize("condition", ["precise_score >= 4.7", "score >= 4.7::float8"])
def test_double_precision_equals_postgres(engine: ControlledEngine, condition: str) -> None:
    engine.assert_equals_postgres(f"SELECT precise_score FROM ratings WHERE {condition}")
