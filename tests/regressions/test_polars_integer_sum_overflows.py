"""Polars must give PostgreSQL's sum of an `integer` column."""

import polars

from harness import Cluster
from harness.readers import attach_engine, execute_python_settings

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


def test_sum_of_integer_column(shared_cluster: Cluster) -> None:
    assert sum_cents(shared_cluster, "integer") == EXPECTED_CENTS


def test_bigint_column_control(shared_cluster: Cluster) -> None:
    assert sum_cents(shared_cluster, "bigint") == EXPECTED_CENTS


def test_filters_on_promoted_columns(shared_cluster: Cluster) -> None:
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
