"""Polars must compare a `real` column with a constant as PostgreSQL does, in double precision."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


def compare_rows(cluster: Cluster, column_type: str) -> None:
    table = f"ratings_{column_type}"
    cluster.query(f"CREATE TABLE {table} AS SELECT 4.7::{column_type} AS score")
    cluster.tier()
    with attach_engine(cluster, "polars") as reader:
        assert reader.read_rows(table, "score >= 4.7") == cluster.query(f"SELECT * FROM {table} WHERE score >= 4.7")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_real_column(shared_cluster: Cluster) -> None:
    compare_rows(shared_cluster, "real")


def test_double_precision_column_control(shared_cluster: Cluster) -> None:
    compare_rows(shared_cluster, "float8")
