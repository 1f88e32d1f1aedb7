"""After the output of `waterline connect`, a DuckDB connection and its cursors answer as on plain Parquet."""

from collections.abc import Iterator

import duckdb
import pytest

from harness import Cluster
from harness.engines import create_duckdb
from harness.parquet_control import attach_with_control

QUERIES = {
    "like": r"SELECT count(*) FROM coupons WHERE code LIKE 'new\_%'",
    "null_order": "SELECT code FROM coupons ORDER BY code DESC",
}


@pytest.fixture(scope="module")
def connection(shared_cluster: Cluster) -> Iterator[duckdb.DuckDBPyConnection]:
    shared_cluster.query("CREATE TABLE coupons (code) AS VALUES ('new_year'), (NULL)")
    shared_cluster.tier()
    with create_duckdb() as connection:
        connection.execute("SET GLOBAL TimeZone = 'America/New_York'; SET TimeZone = 'America/New_York'")
        connection.execute(shared_cluster.run_command("connect", "duckdb"))
        yield connection


@pytest.mark.parametrize("name", QUERIES)
def test_cursor_equals_connection_and_control(
    shared_cluster: Cluster, connection: duckdb.DuckDBPyConnection, name: str
) -> None:
    with attach_with_control(shared_cluster, "duckdb", "coupons") as engine, connection.cursor() as cursor:
        expected = engine.assert_equals_control(QUERIES[name])
        assert cursor.execute("USE waterline.public").execute(QUERIES[name]).fetchall() == expected


def test_credential_refresh_is_off_and_time_zone_is_kept(connection: duckdb.DuckDBPyConnection) -> None:
    sql = "SELECT current_setting('httpfs_enable_credential_refresh'), current_setting('TimeZone')"
    with connection.cursor() as cursor:
        assert cursor.execute(sql).fetchall() == connection.execute(sql).fetchall() == [(False, "America/New_York")]
