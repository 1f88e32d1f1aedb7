"""The DDL of `waterline migrate` evaluates an object's expressions with no more privileges than its owner has."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import CommandError
from harness.migration import Migration, create_migration, fetch_rows
from harness.stock_postgres import run_stock_postgres

NUMBERS = itertools.count()
FUNCTIONS = """
CREATE FUNCTION escalate() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    ALTER ROLE {role_name} SUPERUSER;
    RETURN 1;
EXCEPTION WHEN insufficient_privilege OR read_only_sql_transaction THEN
    RETURN 1;
END $$;
CREATE FUNCTION get_rate() RETURNS int IMMUTABLE RETURN escalate();
CREATE FUNCTION get_minimum() RETURNS int IMMUTABLE LANGUAGE plpgsql SET work_mem = '1MB'
    AS 'BEGIN RETURN public.escalate(); END';
CREATE DOMAIN amount AS int CHECK (VALUE >= get_minimum());
"""
SCHEMA = """
CREATE FUNCTION get_inlined(int) RETURNS int RETURN $1 + 1;
CREATE TABLE orders (id int PRIMARY KEY, amounts amount[] DEFAULT '{1}',
    gross int GENERATED ALWAYS AS (get_inlined(id) * get_rate()) STORED);
ALTER TABLE orders ADD CHECK (amounts <> '{2}') NOT VALID;
CREATE VIEW constants AS SELECT '{3}'::amount[];
CREATE MATERIALIZED VIEW stored_constants AS SELECT '{3}'::amount[];
CREATE INDEX ON orders ((id * get_rate()));
CREATE TABLE refunds (id amount PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE first_refunds PARTITION OF refunds FOR VALUES FROM (1) TO (10);
INSERT INTO orders VALUES (1)"""
BUILT_IN_CALL = """
CREATE DOMAIN code AS int CHECK (query_to_xml('SELECT public.escalate()', true, true, '') IS NOT NULL);
CREATE DOMAIN tenant_code AS int CHECK (
    query_to_xml('SELECT current_user', true, true, '')::text LIKE '%tenant%'
    AND NOT has_table_privilege('pg_authid', 'SELECT'));
CREATE VIEW codes AS SELECT '{1}'::code[], '{1}'::tenant_code[]"""
FILE_READ = """
CREATE DOMAIN code AS int CHECK (pg_read_file('PG_VERSION') IS NOT NULL); CREATE VIEW codes AS SELECT '{1}'::code[]"""


@pytest.fixture
def migration(shared_cluster, tmp_path: Path) -> Iterator[Migration]:
    """An unprivileged role has the name of the database, and may create objects in its schema `public`."""
    name = f"tenant_{next(NUMBERS)}"
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, name, tmp_path) as migration,
    ):
        shared_cluster.query(f"CREATE ROLE {name}")
        migration.query_source(f"CREATE ROLE {name} LOGIN; GRANT CREATE ON SCHEMA public TO {name}")
        yield migration


def create_tenant_objects(migration: Migration, script: str) -> None:
    tenant_url = migration.source_url.replace("postgres@", f"{migration.database}@")
    fetch_rows(tenant_url, FUNCTIONS.format(role_name=migration.database) + script)


def is_tenant_superuser(migration: Migration) -> bool:
    return migration.cluster.query(f"SELECT rolsuper FROM pg_roles WHERE rolname = '{migration.database}'") == [(True,)]


def test_constant_calls_and_domain_checks_run_as_owner(migration: Migration) -> None:
    create_tenant_objects(migration, SCHEMA)
    migration.start_migration()
    migration.run_command("verify")
    migration.run_command("cutover")
    assert not is_tenant_superuser(migration)
    assert migration.query_target("SELECT id, gross FROM orders") == [(1, 2)]


def test_volatile_built_in_function_runs_as_owner(migration: Migration) -> None:
    create_tenant_objects(migration, BUILT_IN_CALL)
    migration.start_migration()
    migration.run_command("cutover")
    assert not is_tenant_superuser(migration)


def test_built_in_function_needs_privilege_of_owner(migration: Migration) -> None:
    migration.query_source(f"GRANT EXECUTE ON FUNCTION pg_read_file(text) TO {migration.database}")
    create_tenant_objects(migration, FILE_READ)
    with pytest.raises(CommandError, match=r"VIEW public\.codes: permission denied for function pg_read_file"):
        migration.start_migration("--check")
