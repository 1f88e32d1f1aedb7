"""`waterline migrate` copies the source database's owner, privileges and settings, or refuses the source."""

from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, CommandError
from harness.history import SMALL_TOPOLOGY
from harness.migration import Migration, create_migration, fetch_rows
from harness.stock_postgres import run_stock_postgres

PASSWORD = "password-of-webshop"
ROLES_SQL = f"""CREATE ROLE webshop LOGIN PASSWORD '{PASSWORD}';
    CREATE ROLE "shop""; owner"; CREATE ROLE clerk; CREATE ROLE manager"""
SCHEMA_NAME = '"Europe, ""West"" 1"'
RULE_QUERIES = [
    """SELECT datdba::regrole::text, datconnlimit, shobj_description(oid, 'pg_database'),
        ARRAY(SELECT unnest(datacl)::text ORDER BY 1) FROM pg_database WHERE datname = current_database()""",
    """SELECT setrole::regrole::text, unnest(setconfig) FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase
    WHERE datname = current_database() ORDER BY 1, 2""",
]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster(**SMALL_TOPOLOGY)
    cluster.query(ROLES_SQL)
    return cluster


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical", "timezone=UTC") as url:
        fetch_rows(url, ROLES_SQL)
        yield url


@pytest.fixture
def migration(cluster: Cluster, server_url: str, tmp_path: Path, request) -> Iterator[Migration]:
    with create_migration(cluster, server_url, request.node.name, tmp_path) as migration:
        yield migration


def query_as_webshop(migration: Migration, sql: str) -> list[tuple]:
    url = migration.cluster.get_postgres_url(database=migration.database)
    with psycopg.connect(url, user="webshop", password=PASSWORD) as connection:
        return connection.execute(sql).fetchall()


def test_revoked_connect_applies_before_cutover(migration: Migration) -> None:
    migration.query_source(f"""REVOKE CONNECT ON DATABASE {migration.database} FROM PUBLIC;
        CREATE TABLE salaries (id int PRIMARY KEY, amount int); INSERT INTO salaries VALUES (1, 5000);
        GRANT SELECT ON salaries TO PUBLIC""")
    for run_step in (migration.start_migration, lambda: migration.run_command("cutover")):
        run_step()
        with pytest.raises(psycopg.OperationalError, match="permission denied for database"):
            query_as_webshop(migration, "SELECT amount FROM salaries")


def test_existing_target_gets_rules_of_cutover(migration: Migration) -> None:
    name = migration.database
    migration.cluster.query(f"CREATE DATABASE {name}")
    migration.cluster.query(f"GRANT CREATE ON DATABASE {name} TO webshop")
    migration.query_source(f"""CREATE SCHEMA {SCHEMA_NAME}; GRANT USAGE ON SCHEMA {SCHEMA_NAME} TO PUBLIC;
        CREATE TABLE public.rates (percent int PRIMARY KEY); INSERT INTO public.rates VALUES (7);
        CREATE TABLE {SCHEMA_NAME}.rates (percent int PRIMARY KEY); INSERT INTO {SCHEMA_NAME}.rates VALUES (19);
        GRANT ALL ON public.rates, {SCHEMA_NAME}.rates TO PUBLIC;
        ALTER DATABASE {name} OWNER TO "shop""; owner"; ALTER DATABASE {name} CONNECTION LIMIT 30;
        COMMENT ON DATABASE {name} IS 'The shop''s'; REVOKE TEMPORARY ON DATABASE {name} FROM "shop""; owner";
        GRANT CONNECT ON DATABASE {name} TO clerk; GRANT CREATE ON DATABASE {name} TO manager WITH GRANT OPTION;
        SET ROLE manager; GRANT CREATE ON DATABASE {name} TO clerk WITH GRANT OPTION; RESET ROLE;
        ALTER DATABASE {name} SET default_transaction_isolation = serializable;
        ALTER DATABASE {name} SET "Shop.motto" = 'a=b, ''c'' \\ d'; ALTER DATABASE {name} SET datestyle = SQL, DMY;
        ALTER ROLE clerk IN DATABASE {name} SET search_path = '';
        ALTER ROLE manager IN DATABASE {name} SET work_mem = '9MB';
        ALTER ROLE webshop IN DATABASE {name} SET search_path = "$user", {SCHEMA_NAME}, public""")
    migration.start_migration()
    migration.query_source(f"""REVOKE TEMPORARY ON DATABASE {name} FROM PUBLIC;
        SET ROLE clerk; GRANT CREATE ON DATABASE {name} TO postgres; RESET ROLE;
        ALTER ROLE manager IN DATABASE {name} RESET ALL;
        ALTER ROLE webshop IN DATABASE {name} SET default_transaction_read_only = on""")
    migration.run_command("cutover")
    for query in RULE_QUERIES:
        assert migration.query_target(query) == migration.query_source(query)
    query = "SELECT percent, current_setting('transaction_isolation') FROM rates"
    assert query_as_webshop(migration, query) == [(19, "serializable")]
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        query_as_webshop(migration, "DELETE FROM rates")


def test_settings_that_are_not_copied(migration: Migration) -> None:
    name = migration.database
    migration.cluster.query(f"CREATE DATABASE {name}")
    migration.cluster.query(f"ALTER DATABASE {name} SET work_mem = '5MB'")
    migration.query_source(f"ALTER DATABASE {name} SET work_mem = '9MB'; ALTER ROLE ALL SET lock_timeout = '7s'")
    migration.start_migration()
    # This stops the source's writers.
    migration.query_source(f"""ALTER DATABASE {name} CONNECTION LIMIT 0;
        ALTER DATABASE {name} SET default_transaction_read_only = on""")
    migration.run_command("cutover")
    fetch_rows(migration.source_url.replace(name, "postgres"), "ALTER ROLE ALL RESET ALL")
    query = "SELECT current_setting(unnest('{work_mem,lock_timeout,transaction_read_only}'::text[]))"
    assert query_as_webshop(migration, query) == [("5MB",), ("7s",), ("off",)]


def test_rule_of_missing_role_is_refused(migration: Migration) -> None:
    migration.query_source(f"""CREATE ROLE auditor; GRANT CREATE ON DATABASE {migration.database} TO auditor;
        ALTER ROLE auditor IN DATABASE {migration.database} SET default_transaction_read_only = on""")
    with pytest.raises(CommandError) as error:
        migration.start_migration()
    for rule in ("the privileges of the database", 'the setting default_transaction_read_only of the role "auditor"'):
        assert f'refused: {rule}: role "auditor" does not exist' in str(error.value)


def test_cutover_replaces_time_zone_of_start(migration: Migration) -> None:
    migration.query_source(f"ALTER DATABASE {migration.database} SET timezone = 'Asia/Tokyo'")
    migration.start_migration()
    migration.query_source(f"ALTER DATABASE {migration.database} SET timezone = 'Europe/Berlin'")
    migration.run_command("cutover")
    assert query_as_webshop(migration, "SHOW timezone") == [("Europe/Berlin",)]


def test_library_path_is_not_copied(migration: Migration) -> None:
    migration.query_source(f"""CREATE TABLE rates (percent int PRIMARY KEY); INSERT INTO rates VALUES (7);
        ALTER DATABASE {migration.database} SET dynamic_library_path = '$libdir:/opt/shop'""")
    migration.start_migration()
    migration.run_command("cutover")
    assert migration.query_target("SELECT percent FROM rates") == [(7,)]


def test_missing_library_is_refused(migration: Migration) -> None:
    prefix = f"ALTER ROLE webshop IN DATABASE {migration.database}"
    migration.query_source(f"""{prefix} SET session_preload_libraries = auto_explain, missing_audit;
        {prefix} SET local_preload_libraries = '$libdir/auto_explain';
        ALTER ROLE clerk IN DATABASE {migration.database} SET local_preload_libraries = missing_plugin""")
    with pytest.raises(CommandError) as error:
        migration.start_migration()
    for cause in (
        'session_preload_libraries of the role "webshop": could not access file "missing_audit"',
        'local_preload_libraries of the role "webshop": access to library "$libdir/auto_explain" is not allowed',
        'local_preload_libraries of the role "clerk": could not access file "$libdir/plugins/missing_plugin"',
    ):
        assert f"refused: the setting {cause}" in str(error.value)

    migration.query_source(f"{prefix} RESET ALL; ALTER ROLE clerk IN DATABASE {migration.database} RESET ALL")
    migration.start_migration()
    migration.query_source(f"{prefix} SET session_preload_libraries = missing_audit")
    with pytest.raises(CommandError, match='could not access file "missing_audit"'):
        migration.run_command("cutover")
    migration.query_source(f"{prefix} SET session_preload_libraries = auto_explain")
    migration.run_command("cutover")
    assert query_as_webshop(migration, "SHOW auto_explain.log_format") == [("text",)]
