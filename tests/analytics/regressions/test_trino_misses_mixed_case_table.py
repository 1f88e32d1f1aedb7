"""Trino must read a table whose name has capital letters, as Prisma and Entity Framework create them."""

from collections.abc import Callable, Iterator

import pytest

from harness import Cluster
from harness.trino_server import start_trino


@pytest.fixture(scope="module")
def count_in_trino(shared_cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[[str], int]]:
    for table in ('"OrderLine"', "refund"):
        shared_cluster.query(f"CREATE TABLE {table} AS SELECT generate_series(1, 10) AS id")
    shared_cluster.query('CREATE SCHEMA "Billing"; CREATE TABLE "Billing"."Invoice" AS SELECT 1 AS id')
    shared_cluster.tier()
    properties = shared_cluster.run_command("connect", "trino", "--object-store-key")
    with start_trino(tmp_path_factory.mktemp("trino"), properties) as trino:
        schema = trino.query("SHOW SCHEMAS LIKE 'public_at_%'")[0][0]
        suffix = schema.removeprefix("public")
        assert sorted(trino.query("SHOW TABLES", schema)) == [("orderline",), ("refund",)]
        yield lambda table: trino.query(f"SELECT count(*) FROM {table.format(suffix=suffix)}", schema)[0][0]


def test_listed_table_is_readable(count_in_trino: Callable[[str], int]) -> None:
    assert count_in_trino('"OrderLine"') == 10


def test_lowercase_name_control(count_in_trino: Callable[[str], int]) -> None:
    assert count_in_trino("refund") == 10


def test_schema_with_capital_letter(count_in_trino: Callable[[str], int]) -> None:
    assert count_in_trino('"Billing{suffix}"."Invoice"') == 1


def test_duckdb_reads_schemas_that_differ_only_in_case(shared_cluster: Cluster) -> None:
    shared_cluster.query(
        """CREATE SCHEMA "Split"; CREATE TABLE "Split".one AS SELECT 1 AS id;
           CREATE SCHEMA split; CREATE TABLE split.two AS SELECT 2 AS id"""
    )
    shared_cluster.tier()
    assert shared_cluster.query('SELECT * FROM "Split".one, split.two', "duckdb") == [(1, 2)]
