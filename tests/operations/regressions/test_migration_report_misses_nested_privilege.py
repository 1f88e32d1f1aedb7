"""`waterline migrate` refuses in its report a table whose owner lacks a privilege of a nested call."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandError
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE ROLE {name};
CREATE FUNCTION get_limit() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 10; END';
REVOKE EXECUTE ON FUNCTION get_limit FROM PUBLIC;
CREATE FUNCTION is_valid(id int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN id < public.get_limit(); END';
{definition}; ALTER TABLE orders OWNER TO {name}"""
DEFINITIONS = {
    "check": "CREATE TABLE orders (id int PRIMARY KEY CHECK (is_valid(id)))",
    "domain": "CREATE DOMAIN code AS int CHECK (is_valid(VALUE)); CREATE TABLE orders (id code PRIMARY KEY)",
    "index": "CREATE TABLE orders (id int PRIMARY KEY); CREATE INDEX ON orders (id) WHERE is_valid(id)",
}


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@pytest.mark.parametrize("kind", DEFINITIONS)
def test_function_calls_revoked_function(shared_cluster: Cluster, server_url: str, tmp_path: Path, kind: str) -> None:
    name = f"clerk_{kind}"
    shared_cluster.query(f"CREATE ROLE {name}")
    with create_migration(shared_cluster, server_url, name, tmp_path) as migration:
        migration.query_source(
            f"{SCHEMA.format(name=name, definition=DEFINITIONS[kind])}; INSERT INTO orders VALUES (1)"
        )
        with pytest.raises(CommandError, match=r"refused: the rows of public\.orders .* for function get_limit"):
            migration.start_migration()
        assert migration.query_source("SELECT slot_name FROM pg_replication_slots") == []
        migration.query_source(f"GRANT EXECUTE ON FUNCTION get_limit TO {name}")
        migration.start_migration()
        assert migration.query_target("TABLE orders") == [(1,)]


@pytest.mark.xfail(
    strict=True,
    raises=CommandError,
    reason="other: If a table's owner lacks a privilege that the body of a check's function needs, but not for the "
    "table's first 1,000 rows, the report of `waterline migrate` passes and the migration fails later.",
)
def test_privilege_is_needed_after_report(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    name = "clerk_of_empty_table"
    shared_cluster.query(f"CREATE ROLE {name}")
    with create_migration(shared_cluster, server_url, name, tmp_path) as migration:
        migration.query_source(SCHEMA.format(name=name, definition=DEFINITIONS["check"]))
        try:
            migration.start_migration()
        except CommandError:
            assert migration.query_source("SELECT slot_name FROM pg_replication_slots") == []
            return
        migration.query_source("INSERT INTO orders VALUES (1)")
        migration.run_command("cutover")
        assert migration.query_target("TABLE orders") == [(1,)]
