"""Polars must give PostgreSQL's sum of an `integer` column."""

import polars
import pytest

from harness import Cluster
from harness.readers import execute_python_settings

EXPECTED_CENTS = 3_000_000_000


def sum_cents(cluster: Cluster, column_type: str) -> int:
    table = f"orders_{column_type}"
    cluster.query(
        f"CREATE TABLE {table} AS SELECT id, 1000000::{column_type} AS cents FROM generate_series(1, 3000) id"
    )
    cluster.tier()
    for engine in ("postgres", "query-server", "duckdb"):
        assert cluster.query(f"SELECT sum(cents) FROM {table}", engine) == [(EXPECTED_CENTS,)]
    scan_table = execute_python_settings(cluster.run_command("connect", "polars"))["scan_table"]
    return int(scan_table(f"public.{table}").select(polars.col("cents").sum()).collect().item())


@pytest.mark.xfail(reason="known issue", strict=True)
def test_sum_of_integer_column(shared_cluster: Cluster) -> None:
    assert sum_cents(shared_cluster, "integer") == EXPECTED_CENTS


def test_bigint_column_control(shared_cluster: Cluster) -> None:
    assert sum_cents(shared_cluster, "bigint") == EXPECTED_CENTS
