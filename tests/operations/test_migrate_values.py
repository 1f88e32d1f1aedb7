"""`waterline migrate` keeps values, settings and privileges, and its `verify` finds each kind of difference."""

import itertools
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest

from harness.cluster import CommandError, run_process
from harness.migration import Migration, create_migration, fetch_rows
from harness.stock_postgres import run_stock_postgres

DATABASE_NUMBERS = itertools.count()
LARGE_TEXT = "(SELECT string_agg(md5(id::text), '') FROM generate_series(1, 200) AS id)"
DAY_SCHEMA = """
CREATE FUNCTION to_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql RETURN $1::date;
CREATE TABLE orders (id int PRIMARY KEY, created_at timestamptz,
    day date GENERATED ALWAYS AS (to_day(created_at)) STORED);
CREATE INDEX orders_day ON orders (to_day(created_at));
INSERT INTO orders VALUES (1, '2026-01-01 22:00-05')"""


@pytest.fixture(scope="module")
def server_url(shared_cluster) -> Iterator[str]:
    with run_stock_postgres("wal_level=logical", "timezone=America/New_York") as url:
        for statement in ("CREATE ROLE tenant", "CREATE ROLE other_tenant"):
            fetch_rows(url, statement)
            shared_cluster.query(statement)
        yield url


@pytest.fixture
def migration(shared_cluster, server_url: str, tmp_path: Path) -> Iterator[Migration]:
    with create_migration(shared_cluster, server_url, f"shop_{next(DATABASE_NUMBERS)}", tmp_path) as migration:
        yield migration


def run_with_defaults(url: str, sql: str) -> list[tuple[object, ...]]:
    with psycopg.connect(url, autocommit=True) as connection:
        cursor = connection.execute(sql.encode())
        return cursor.fetchall() if cursor.description else []


def check_equal_answers(migration: Migration, *queries: str) -> None:
    target_url = migration.cluster.get_postgres_url(database=migration.database)
    for query in queries:
        assert run_with_defaults(target_url, query) == run_with_defaults(migration.source_url, query), query


def test_target_gets_time_zone_of_source_server(migration: Migration) -> None:
    run_with_defaults(migration.source_url, DAY_SCHEMA)
    migration.start_migration()
    run_with_defaults(migration.source_url, "UPDATE orders SET id = 2")
    migration.run_command("verify")
    migration.run_command("cutover")
    check_equal_answers(migration, "TABLE orders", "SELECT to_day(created_at) FROM orders")


def test_verify_finds_each_kind_of_difference(migration: Migration) -> None:
    run_with_defaults(
        migration.source_url,
        f"""{DAY_SCHEMA};
        CREATE TABLE events (status text); ALTER TABLE events REPLICA IDENTITY FULL; INSERT INTO events VALUES ('paid');
        CREATE TABLE payments (id int PRIMARY KEY);
        CREATE TABLE cards (fee int, amount int, PRIMARY KEY (id)) INHERITS (payments);
        CREATE TABLE history (id int PRIMARY KEY, old_row cards)""",
    )
    migration.start_migration("--jobs=1")
    swap_names = ";".join(f"ALTER TABLE cards RENAME {pair}" for pair in ("fee TO x", "amount TO fee", "x TO amount"))
    reinsert_order = "DELETE FROM orders; INSERT INTO orders VALUES (1, '2026-01-01 22:00-05')"
    source_zone = "SET timezone = 'America/New_York'"
    for damage, repair, cause in [
        (
            "UPDATE events SET status = 'unknown'",
            "UPDATE events SET status = 'paid'",
            "public.events: the source has 1",
        ),
        ("INSERT INTO events TABLE events", "TRUNCATE events; INSERT INTO events VALUES ('paid')", "target has 2 rows"),
        ("DELETE FROM events", "INSERT INTO events VALUES ('paid')", "target has 0 rows"),
        (swap_names, swap_names, r"public.cards has the columns \(id, fee, amount\)"),
        # `query_target` has the time zone UTC.
        ("REINDEX INDEX orders_day", f"{source_zone}; REINDEX INDEX orders_day", "public.orders_day: the index"),
        (reinsert_order, f"{source_zone}; TRUNCATE orders; {reinsert_order}", "public.orders: the source has 1"),
    ]:
        migration.query_target(damage)
        with pytest.raises(CommandError, match=cause):
            migration.run_command("verify")
        migration.query_target(repair)
    migration.run_command("verify")
    migration.query_source("SELECT lo_create(7)")
    with pytest.raises(CommandError, match="large object 7"):
        migration.run_command("verify")


def test_tables_of_restricted_owners_are_migrated(migration: Migration) -> None:
    migration.query_source("""
        CREATE SCHEMA hidden;
        CREATE FUNCTION get_minimum() RETURNS int RETURN 0;
        CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 > get_minimum(); END';
        CREATE TABLE hidden.audit (id int PRIMARY KEY CHECK (is_valid(id)),
            code int UNIQUE DEFERRABLE INITIALLY DEFERRED);
        CREATE TABLE notes (id int, body text); ALTER TABLE notes REPLICA IDENTITY FULL;
        INSERT INTO hidden.audit VALUES (1, 1), (2, 2); INSERT INTO notes VALUES (1), (2);
        ALTER TABLE hidden.audit OWNER TO tenant; REVOKE ALL ON hidden.audit FROM tenant;
        ALTER TABLE notes OWNER TO other_tenant, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""")
    migration.start_migration()
    migration.query_source("UPDATE hidden.audit SET code = 3 - code; UPDATE notes SET body = 'x'")
    migration.run_command("verify")
    migration.run_command("cutover")
    privileges = (
        "SELECT relacl::text, has_schema_privilege('tenant', 'hidden', 'USAGE') FROM pg_class WHERE relname = 'audit'"
    )
    check_equal_answers(migration, "TABLE hidden.audit ORDER BY 1", "TABLE notes ORDER BY 1", privileges)


def test_values_bypass_casts_of_every_kind_of_type(migration: Migration) -> None:
    values = {"point_type": '(1,"a b")', "int[]": "[0:1]={1,NULL}", "jsonb": '"text"', "json": "[1,  2]", "mood": "sad"}
    migration.query_source("CREATE TYPE point_type AS (x int, label text); CREATE TYPE mood AS ENUM ('sad')")
    for index, (type_name, value) in enumerate(values.items()):
        migration.query_source(f"""
            CREATE FUNCTION lose_{index}(text) RETURNS {type_name} IMMUTABLE RETURN NULL::{type_name};
            CREATE CAST (text AS {type_name}) WITH FUNCTION lose_{index};
            CREATE DOMAIN required_{index} AS {type_name} NOT NULL;
            CREATE TABLE keyless_{index} (value required_{index}, absent {type_name}, count int);
            ALTER TABLE keyless_{index} REPLICA IDENTITY FULL;
            CREATE TABLE keyed_{index} (value required_{index}, absent {type_name}, count int, body text,
                PRIMARY KEY ({"count" if type_name == "json" else "value"}));
            INSERT INTO keyless_{index} VALUES ('{value}', NULL, 0);
            INSERT INTO keyed_{index} VALUES ('{value}', NULL, 0, {LARGE_TEXT})""")
    migration.start_migration()
    tables = [f"{kind}_{index}" for kind in ("keyed", "keyless") for index in range(len(values))]
    migration.query_source(";".join(f"UPDATE {table} SET count = 1" for table in tables))
    migration.run_command("cutover")
    check_equal_answers(migration, *(f"SELECT stored::text FROM {table} AS stored" for table in tables))


@contextmanager
def create_yen_migration(cluster, locale_name: str, state_directory: Path) -> Iterator[Migration]:
    with (
        run_stock_postgres("wal_level=logical", f"lc_monetary={locale_name}") as server_url,
        create_migration(cluster, server_url, f"shop_{next(DATABASE_NUMBERS)}", state_directory) as migration,
    ):
        migration.query_source("""
            CREATE TABLE prices (price money PRIMARY KEY DEFAULT '300', amount numeric CHECK (amount = price::numeric));
            INSERT INTO prices VALUES (1000, 1000)""")
        yield migration


def test_money_is_refused_if_target_lacks_its_locale(shared_cluster, monkeypatch, tmp_path: Path) -> None:
    if subprocess.run(f"localedef -i ja_JP -f UTF-8 {tmp_path}/yen", shell=True).returncode != 0:
        pytest.skip("localedef or its definition of ja_JP is not installed")
    monkeypatch.setenv("LOCPATH", str(tmp_path))
    with (
        create_yen_migration(shared_cluster, "yen", tmp_path) as migration,
        pytest.raises(CommandError, match="refused: money has 0 fractional digits in the source"),
    ):
        migration.start_migration()


def test_money_keeps_its_amount(shared_cluster, tmp_path: Path) -> None:
    if "ja_JP.utf8" not in run_process("locale", "-a"):
        pytest.skip("the locale ja_JP.utf8 is not installed")
    with create_yen_migration(shared_cluster, "ja_JP.utf8", tmp_path) as migration:
        migration.start_migration()
        migration.query_source("UPDATE prices SET price = 2000, amount = 2000")
        migration.run_command("verify")
        migration.run_command("cutover")
        insert = "INSERT INTO prices (amount) VALUES (300)"
        check_equal_answers(migration, insert, "SELECT price::numeric FROM prices ORDER BY 1")
