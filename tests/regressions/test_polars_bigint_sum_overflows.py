"""Polars must give PostgreSQL's sum of a `bigint` column."""

import polars
import pytest

from harness import Cluster
from harness.readers import execute_python_settings


def compare_sums(cluster: Cluster, amount: int) -> None:
    table = f"transfers_{amount}"
    cluster.query(f"CREATE TABLE {table} AS SELECT {amount}::bigint AS amount FROM generate_series(1, 10)")
    cluster.tier()
    scan_table = execute_python_settings(cluster.run_command("connect", "polars"))["scan_table"]
    rows = scan_table(f"public.{table}").select(polars.col("amount").sum()).collect().rows()
    assert rows == cluster.query(f"SELECT sum(amount) FROM {table}")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_sum_above_64_bits(shared_cluster: Cluster) -> None:
    compare_sums(shared_cluster, 10**18)


def test_sum_within_64_bits_control(shared_cluster: Cluster) -> None:
    compare_sums(shared_cluster, 10**17)
