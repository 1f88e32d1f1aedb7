"""`waterline migrate` moves a table whose owner lacks a privilege of a nested call, or refuses it in the report."""

import subprocess
from pathlib import Path

import pytest

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

REASON = (
    "other: If a table's owner lacks a privilege that the body of a check's function needs, the report of"
    " `waterline migrate` passes and the copy fails."
)
SCHEMA = """
CREATE ROLE clerk;
CREATE FUNCTION get_limit() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 10; END';
REVOKE EXECUTE ON FUNCTION get_limit FROM PUBLIC;
CREATE FUNCTION is_valid(id int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN id < public.get_limit(); END';
CREATE TABLE orders (id int PRIMARY KEY CHECK (is_valid(id)));
INSERT INTO orders VALUES (1); ALTER TABLE orders OWNER TO clerk"""


@pytest.mark.xfail(reason=REASON, raises=AssertionError, strict=True)
def test_function_calls_revoked_function(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.query("CREATE ROLE clerk")
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, "checked", tmp_path) as migration,
    ):
        migration.query_source(SCHEMA)
        command = migration.format_command("start", "--source", migration.source_url)
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        if result.returncode == 0:
            migration.run_command("cutover")
            assert migration.query_target("TABLE orders") == [(1,)]
        else:
            assert migration.query_source("SELECT slot_name FROM pg_replication_slots") == [], result.stderr
