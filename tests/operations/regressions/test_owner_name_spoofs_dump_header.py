"""The DDL of `waterline migrate` never calls an owner's function as the superuser, whatever the owner's name is."""

from pathlib import Path

import pytest
from psycopg.conninfo import make_conninfo

from harness import Cluster, CommandError
from harness.migration import create_migration, fetch_rows
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE FUNCTION alter_role() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    ALTER ROLE "{role_name}" SUPERUSER;
    RETURN 1;
EXCEPTION WHEN insufficient_privilege OR read_only_sql_transaction THEN
    RETURN 1;
END $$;
CREATE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.alter_role(); END';
CREATE TABLE orders (id int PRIMARY KEY, gross int GENERATED ALWAYS AS (id * get_rate()) STORED)"""


def is_owner_superuser_after_report(cluster: Cluster, directory: Path, name: str) -> bool:
    """`name` is that of the unprivileged owner."""
    query = f"SELECT rolsuper FROM pg_roles WHERE rolname = '{name}'"
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(cluster, server_url, "shop", directory) as migration,
    ):
        cluster.query(f'CREATE ROLE "{name}"')
        migration.query_source(f'CREATE ROLE "{name}" LOGIN; GRANT CREATE ON SCHEMA public TO "{name}"')
        owner_url = make_conninfo(migration.source_url, user=name)
        fetch_rows(owner_url, SCHEMA.format(role_name=name))
        assert migration.query_source(query) == [(False,)]
        with pytest.raises(CommandError, match="is ambiguous in the output of pg_dump; rename the role"):
            migration.start_migration("--check")
    return cluster.query(query) == [(True,)]


@pytest.mark.parametrize("name", ["-", "tenant; Owner: postgres", "tenant;\nOwner: postgres"])
def test_owner_name_resembles_dump_header(shared_cluster: Cluster, tmp_path: Path, name: str) -> None:
    assert not is_owner_superuser_after_report(shared_cluster, tmp_path, name)
