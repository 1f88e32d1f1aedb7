"""The DDL of `waterline migrate` calls an owner's function as that owner, also after the function has run RESET ALL."""

from contextlib import suppress
from pathlib import Path

from harness import Cluster, CommandError
from harness.migration import create_migration, fetch_rows
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE FUNCTION alter_role() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    {first_statement}
    BEGIN
        ALTER ROLE {role_name} SUPERUSER;
    EXCEPTION WHEN insufficient_privilege OR read_only_sql_transaction THEN
    END;
    RETURN 1;
END $$;
CREATE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.alter_role(); END';
CREATE TABLE orders (id int PRIMARY KEY, gross int GENERATED ALWAYS AS (id * get_rate() * get_rate()) STORED)"""


def is_owner_superuser_after_report(cluster: Cluster, directory: Path, name: str, first_statement: str) -> bool:
    """`name` is that of the database and of the unprivileged owner."""
    query = f"SELECT rolsuper FROM pg_roles WHERE rolname = '{name}'"
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(cluster, server_url, name, directory) as migration,
    ):
        cluster.query(f"CREATE ROLE {name}")
        migration.query_source(f"CREATE ROLE {name} LOGIN; GRANT CREATE ON SCHEMA public TO {name}")
        owner_url = migration.source_url.replace("postgres@", f"{name}@")
        fetch_rows(owner_url, SCHEMA.format(role_name=name, first_statement=first_statement))
        assert migration.query_source(query) == [(False,)]
        # A refusal of the table is also safe.
        with suppress(CommandError):
            migration.start_migration("--check")
    return cluster.query(query) == [(True,)]


def test_function_stays_restricted_after_reset_all(shared_cluster: Cluster, tmp_path: Path) -> None:
    assert not is_owner_superuser_after_report(shared_cluster, tmp_path, "resetting_tenant", "RESET ALL;")


def test_function_without_reset_all_control(shared_cluster: Cluster, tmp_path: Path) -> None:
    assert not is_owner_superuser_after_report(shared_cluster, tmp_path, "control_tenant", "")
