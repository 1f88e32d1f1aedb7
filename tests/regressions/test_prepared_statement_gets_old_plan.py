"""A statement that a new connection prepares after DDL must not get the plan of an equal statement from before it."""

from contextlib import ExitStack

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

CLIENT_COUNT = 4
# The schema, the migration, and a query that returns 'new' after the migration.
CASES = {
    "renamed enum label": (
        "CREATE TYPE state AS ENUM ('new')",
        "ALTER TYPE state RENAME VALUE 'new' TO 'old'; ALTER TYPE state ADD VALUE 'new'",
        "SELECT 'new'::state::text",
    ),
    "new overload": (
        "CREATE FUNCTION describe(numeric) RETURNS text RETURN 'old'",
        "CREATE FUNCTION describe(int) RETURNS text RETURN 'new'",
        "SELECT describe(1)",
    ),
    "table earlier in the search path": (
        "CREATE SCHEMA postgres; CREATE TABLE public.banners AS SELECT 'old' AS text",
        "CREATE TABLE postgres.banners AS SELECT 'new' AS text",
        "SELECT text FROM banners",
    ),
}


def open_connections(stack: ExitStack, url: str, count: int) -> list[psycopg.Connection]:
    return [stack.enter_context(psycopg.connect(url, application_name="shop")) for _ in range(count)]


def check_migration(url: str, schema: str, migration: str, sql: str) -> None:
    with psycopg.connect(url, autocommit=True) as admin:
        admin.execute(schema)
        with ExitStack() as stack:
            for connection in open_connections(stack, url, CLIENT_COUNT):
                connection.execute(sql, prepare=True)
        admin.execute(migration)
    results = []
    with ExitStack() as stack:
        client, *others = open_connections(stack, url, CLIENT_COUNT + 1)
        for other in others:
            results.append(client.execute(sql, prepare=True).fetchall()[0][0])
            client.commit()
            # The open block holds the backend that `client` has just used.
            other.execute("SELECT 1")
    assert results == ["new"] * CLIENT_COUNT


@pytest.mark.parametrize("case_name", CASES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_statement_prepared_after_migration(start_cluster, case_name):
    check_migration(start_cluster(computes=1).get_postgres_url(), *CASES[case_name])


@pytest.mark.parametrize("case_name", CASES)
def test_statement_prepared_after_migration_control(case_name):
    with run_stock_postgres() as url:
        check_migration(url, *CASES[case_name])
