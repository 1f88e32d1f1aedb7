"""In ClickHouse NaN is not greater than a number, through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("CREATE TABLE readings (id, reading) AS VALUES (1, 'NaN'::float8), (2, 1), (3, 3)")
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "clickhouse", "readings") as engine:
        yield engine


def test_comparison_with_nan_equals_control(engine: ControlledEngine) -> None:
    sql = "SELECT id FROM readings WHERE reading > 2 {} ORDER BY id"
    engine.assert_dialect_differs(sql.format(""))
    engine.assert_equals_postgres(sql.format("OR isNaN(reading)"), sql.format(""))
