"""Connections that are opened after a migration must not use what earlier ones compiled or planned before it."""

from contextlib import ExitStack

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

CLIENT_COUNT = 4
# The schema, the migration, a query, and its result after the migration.
CASES = {
    "variable with %TYPE": (
        """CREATE TABLE prices (amount numeric(9, 2)); INSERT INTO prices VALUES (1);
           CREATE FUNCTION get_price() RETURNS text LANGUAGE plpgsql AS
               'DECLARE price prices.amount%TYPE; BEGIN SELECT amount INTO price FROM prices; RETURN price; END'""",
        "ALTER TABLE prices ALTER amount TYPE numeric(12, 4); UPDATE prices SET amount = 0.0049",
        "SELECT get_price()",
        "0.0049",
    ),
    "table earlier in the search path": (
        """CREATE SCHEMA postgres; CREATE TABLE public.banners AS SELECT 'old' AS text;
           CREATE FUNCTION public.get_banner() RETURNS text LANGUAGE plpgsql AS
               'BEGIN RETURN (SELECT text FROM banners); END'""",
        "CREATE TABLE postgres.banners AS SELECT 'new' AS text",
        "SELECT get_banner()",
        "new",
    ),
    "renamed enum label": (
        """CREATE TYPE state AS ENUM ('open');
           CREATE FUNCTION get_first_state() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'open'::state; END $$""",
        "ALTER TYPE state RENAME VALUE 'open' TO 'legacy'; ALTER TYPE state ADD VALUE 'open'",
        "SELECT get_first_state()",
        "open",
    ),
    "new overload": (
        """CREATE FUNCTION describe(numeric) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'old'; END $$;
           CREATE FUNCTION describe_one() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN describe(1); END'""",
        "CREATE FUNCTION describe(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'new'; END $$",
        "SELECT describe_one()",
        "new",
    ),
}


def run_application(url: str, sql: str) -> list[str]:
    """Opens new connections, runs `sql` in concurrent blocks, and closes them."""
    with ExitStack() as stack:
        connections = [stack.enter_context(psycopg.connect(url, application_name="shop")) for _ in range(CLIENT_COUNT)]
        return [connection.execute(sql).fetchall()[0][0] for connection in connections]


def check_migration(url: str, schema: str, migration: str, sql: str, expected: str) -> None:
    with psycopg.connect(url, autocommit=True) as admin:
        admin.execute(schema)
        run_application(url, sql)
        admin.execute(migration)
    assert run_application(url, sql) == [expected] * CLIENT_COUNT


@pytest.mark.parametrize("case_name", CASES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_new_connections_see_the_migration(start_cluster, case_name):
    check_migration(start_cluster(computes=1).get_postgres_url(), *CASES[case_name])


@pytest.mark.parametrize("case_name", CASES)
def test_new_connections_see_the_migration_control(case_name):
    with run_stock_postgres() as url:
        check_migration(url, *CASES[case_name])
