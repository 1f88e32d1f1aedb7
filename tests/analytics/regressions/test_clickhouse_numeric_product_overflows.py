"""A product of `numeric` columns must be right in ClickHouse, or the catalog must refuse the column."""

from decimal import Decimal

import pytest

from harness import Cluster
from harness.readers import RESCALING_SETTINGS, attach_engine
from upgrade.archive import extract_archive


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(RESCALING_SETTINGS, computes=1)


def compare_product(cluster: Cluster, table: str, column_type: str, factors: list[int]) -> None:
    columns = ", ".join(f"{factor}::{column_type} AS factor_{index}" for index, factor in enumerate(factors))
    product = " * ".join(f"factor_{index}" for index in range(len(factors)))
    cluster.query(f"CREATE TABLE {table} AS SELECT {columns}")
    cluster.tier()
    [(expected,)] = cluster.query(f"SELECT {product} FROM {table}")
    with attach_engine(cluster, "clickhouse") as reader:
        [(actual,)] = reader.execute_sql(f"SELECT toString({product}) FROM {reader.format_table_name(table)}")
    assert Decimal(actual) == expected


def test_product_of_four_token_amounts(shared_cluster: Cluster) -> None:
    compare_product(shared_cluster, "tokens", "numeric(38,18)", [2000, 50, 1, 1])


def test_product_of_three_plain_numerics(shared_cluster: Cluster) -> None:
    compare_product(shared_cluster, "volumes", "numeric", [500_000, 500_000, 500_000])


def test_small_product_control(shared_cluster: Cluster) -> None:
    compare_product(shared_cluster, "small_volumes", "numeric", [500, 500, 500])


@pytest.mark.parametrize(("table", "column_type"), [("plain", "numeric"), ("declared", "numeric(38,18)")])
def test_filters_and_defaults_at_the_smaller_scale(shared_cluster: Cluster, table: str, column_type: str) -> None:
    """ClickHouse skips files and row groups by their bounds."""
    for sql in (
        f"CREATE TABLE {table} AS SELECT 0 AS id",
        f"ALTER TABLE {table} ADD rate {column_type} DEFAULT 0.125; INSERT INTO {table} VALUES (1, 2), (2, 3.5)",
        f"INSERT INTO {table} VALUES (3, -7), (4, -0.000000001), (5, NULL)",
        f"INSERT INTO {table} VALUES (6, 999999999999999999.999999999)",
    ):
        shared_cluster.query(sql)
        shared_cluster.tier()
    with attach_engine(shared_cluster, "clickhouse") as reader:
        for predicate in (
            "IS NOT NULL",
            "= 2",
            "= '0.125'",
            "= '-0.000000001'",
            "< 3",
            "< -6",
            "> -1",
            "> 4",
            "IN (2, -7)",
        ):
            expected = shared_cluster.query(f"SELECT * FROM {table} WHERE rate {predicate} ORDER BY id")
            assert sorted(reader.read_rows(table, f"rate {predicate}")) == expected, predicate


@pytest.mark.parametrize(
    ("table", "change"),
    [
        ("stored_text", "ADD rate numeric; UPDATE {} SET rate = 1e-10"),
        ("stored_decimal", "ADD rate numeric(38,18); UPDATE {} SET rate = 1e-10"),
        ("defaulted", "ADD rate numeric DEFAULT 1e-10"),
    ],
)
def test_tenth_fractional_digit_is_refused(shared_cluster: Cluster, table: str, change: str) -> None:
    for sql in (f"CREATE TABLE {table} AS SELECT 1 AS id", f"ALTER TABLE {table} {change.format(table)}"):
        shared_cluster.query(sql)
        shared_cluster.tier()
    with attach_engine(shared_cluster, "clickhouse") as reader:
        with pytest.raises(Exception, match=r"rate.* more than 9 fractional digits"):
            reader.read_rows(table)
        assert reader.read_rows(f"{table}__partial") == [(1,)]
    shared_cluster.run_command("purge", table)
    assert shared_cluster.query(f"SELECT rate FROM {table}", "duckdb") == [(Decimal("1e-10"),)]
    shared_cluster.query(f"UPDATE {table} SET rate = 1e-9")
    shared_cluster.run_command("purge", table)
    with attach_engine(shared_cluster, "clickhouse") as reader:
        assert reader.read_rows(table) == [(1, Decimal("1e-9"))]


@pytest.mark.parametrize("format_version", [1, 2, 3])
def test_files_of_earlier_formats_are_repaired(format_version: int) -> None:
    sql = "SELECT 50000 / (amount * amount), amount * amount * amount * amount FROM {} WHERE id = 2"
    with extract_archive(format_version) as directory, Cluster.create(directory, RESCALING_SETTINGS) as cluster:
        cluster.run_command("tier", "--compact")
        with attach_engine(cluster, "clickhouse") as reader:
            assert reader.execute_sql(sql.format(reader.format_table_name("fees"))) == [(5, 10**8)]
