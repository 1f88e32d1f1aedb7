"""A cursor of a DuckDB connection that ran the printed settings must give PostgreSQL's answers too."""

from collections.abc import Iterator

import duckdb
import pytest

from harness import Cluster
from harness.engines import create_duckdb

QUERIES = {
    "like": r"SELECT count(*) FROM waterline.public.coupons WHERE code LIKE 'new\_%'",
    "time_zone": "SELECT count(*) FROM waterline.public.coupons WHERE used_at::date = '2024-01-01'",
}


@pytest.fixture(scope="module")
def connection(shared_cluster: Cluster) -> Iterator[duckdb.DuckDBPyConnection]:
    shared_cluster.query(
        "CREATE TABLE coupons AS SELECT 'new_year' AS code, timestamptz '2024-01-01 02:00Z' AS used_at"
    )
    shared_cluster.tier()
    with create_duckdb() as connection:
        # The default of a process on a machine in that zone.
        connection.execute("SET GLOBAL TimeZone = 'America/New_York'")
        connection.execute(shared_cluster.run_command("connect", "duckdb"))
        yield connection


@pytest.mark.parametrize("name", QUERIES)
def test_cursor(connection: duckdb.DuckDBPyConnection, name: str) -> None:
    with connection.cursor() as cursor:
        assert cursor.execute(QUERIES[name]).fetchall() == [(1,)]


def test_cursor_has_global_settings(connection: duckdb.DuckDBPyConnection) -> None:
    with connection.cursor() as cursor:
        assert cursor.execute("SELECT current_setting('httpfs_enable_credential_refresh')").fetchall() == [(False,)]
        assert cursor.execute("SELECT unnest([1, NULL]) ORDER BY 1 DESC").fetchall() == [(None,), (1,)]


@pytest.mark.parametrize(
    "statement",
    [
        "SET search_path = 'waterline.public,memory.main'",
        pytest.param(
            "USE waterline.public", marks=pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
        ),
    ],
)
def test_like_with_default_schema(connection: duckdb.DuckDBPyConnection, statement: str) -> None:
    with connection.cursor() as cursor:
        assert cursor.execute(statement).execute(QUERIES["like"]).fetchall() == [(1,)]


def test_connection_control(shared_cluster: Cluster, connection: duckdb.DuckDBPyConnection) -> None:
    for sql in QUERIES.values():
        assert connection.execute(sql).fetchall() == shared_cluster.query(sql.replace("waterline.", "")) == [(1,)]
