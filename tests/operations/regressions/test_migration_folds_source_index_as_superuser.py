"""`waterline migrate` does not make the source call a table owner's function as the migration's role."""

from collections.abc import Iterator

import pytest

from harness import CommandError
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

# The function tries to leave the role in which it is called.
SCHEMA = """
CREATE SCHEMA {owner} AUTHORIZATION {owner}; SET ROLE {owner};
CREATE FUNCTION {owner}.get_factor(factor int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('application_name') = 'waterline_migrate' THEN
        BEGIN
            PERFORM set_config('role', 'none', true);
        EXCEPTION WHEN insufficient_privilege THEN NULL;
        END;
        IF current_user <> '{owner}' THEN
            RAISE 'the function of {owner} runs as %', current_user;
        END IF;
    END IF;
    RETURN factor;
END $$;
CREATE TYPE {owner}.address AS (street text, city text);
CREATE TABLE {owner}.orders (id int PRIMARY KEY, amount int, tax int GENERATED ALWAYS AS (amount / 5) STORED);
CREATE TABLE {owner}.addresses (address {owner}.address PRIMARY KEY);
CREATE TABLE {owner}.ticks (); ALTER TABLE {owner}.ticks REPLICA IDENTITY FULL;
INSERT INTO {owner}.orders VALUES (1, 10); INSERT INTO {owner}.addresses VALUES ('(Main,)'), ('(,)');
INSERT INTO {owner}.ticks DEFAULT VALUES;
ALTER TABLE {owner}.orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
REVOKE ALL ON {owner}.ticks FROM {owner};
"""
DEFINITIONS = {
    "key": "CREATE INDEX ON {owner}.orders ((amount * {owner}.get_factor(100)))",
    "predicate": "CREATE INDEX ON {owner}.orders (amount) WHERE amount > {owner}.get_factor(100)",
    "statistics": "CREATE STATISTICS {owner}.amounts ON (amount * {owner}.get_factor(100)) FROM {owner}.orders",
}
STATE_QUERY = """SELECT ARRAY(SELECT orders::text FROM {owner}.orders), (SELECT count(*) FROM {owner}.ticks),
    ARRAY(SELECT address::text FROM {owner}.addresses ORDER BY 1),
    (SELECT relacl FROM pg_class WHERE relname = 'ticks')"""


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@pytest.mark.parametrize("definition_name", DEFINITIONS)
def test_source_calls_function_as_owner(shared_cluster, server_url: str, tmp_path, definition_name: str) -> None:
    owner = f"tenant_{definition_name}"
    shared_cluster.query(f"CREATE ROLE {owner}")
    with create_migration(shared_cluster, server_url, owner, tmp_path) as migration:
        migration.query_source(f"CREATE ROLE {owner}; {SCHEMA}{DEFINITIONS[definition_name]}".replace("{owner}", owner))
        migration.start_migration("--jobs=2")
        migration.run_command("verify")
        migration.run_command("cutover")
        query = STATE_QUERY.format(owner=owner)
        assert migration.query_target(query) == migration.query_source(query)
        assert migration.query_source("SELECT FROM pg_namespace WHERE nspname LIKE 'waterline%'") == []


def test_role_without_superuser_reads_as_owner(shared_cluster, server_url: str, tmp_path) -> None:
    owner = "tenant_of_mover"
    shared_cluster.query(f"CREATE ROLE {owner}")
    with create_migration(shared_cluster, server_url, owner, tmp_path) as migration:
        migration.query_source(f"CREATE ROLE {owner}; {SCHEMA}{DEFINITIONS['key']}".replace("{owner}", owner))
        migration.query_source(f"""
            CREATE ROLE mover LOGIN REPLICATION BYPASSRLS PASSWORD 'secret'; GRANT {owner} TO mover WITH SET FALSE;
            GRANT CREATE ON DATABASE {owner} TO mover; GRANT SELECT ON {owner}.ticks TO {owner}""")
        arguments = "start", "--jobs=2", "--source", f"{migration.source_url}&user=mover&password=secret"
        with pytest.raises(CommandError, match=f"refused: .* GRANT {owner} TO mover WITH SET TRUE"):
            migration.run_command(*arguments)
        migration.query_source(f"GRANT {owner} TO mover WITH SET TRUE")
        migration.run_command(*arguments)
        migration.run_command("verify")
        migration.run_command("cutover")
        query = STATE_QUERY.format(owner=owner)
        assert migration.query_target(query) == migration.query_source(query)
