"""An upsert in a `ddl_command_end` trigger must end, also if its arbiter index awaits a rebuild."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

UPSERT = "INSERT INTO accounts VALUES (9, 5) ON CONFLICT DO NOTHING"
CHANGE = "ALTER TYPE account_key ADD ATTRIBUTE branch int"
TRIGGER = "CREATE EVENT TRIGGER add_account ON ddl_command_end EXECUTE FUNCTION add_account()"
SCHEMA = f"""
    CREATE TYPE account_key AS (region int, number int);
    CREATE FUNCTION build_key(number int) RETURNS account_key IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        RETURN jsonb_populate_record(NULL::public.account_key, jsonb_build_object('region', 1, 'number', number));
    END $$;
    CREATE TABLE accounts (id int PRIMARY KEY, number int);
    CREATE UNIQUE INDEX ON accounts (build_key(number));
    CREATE FUNCTION add_account() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN {UPSERT}; END'"""


def check_statements_end(url: str, *statements: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        for statement in (SCHEMA, "INSERT INTO accounts VALUES (5, 5)", "SET statement_timeout = '10s'", *statements):
            assert run_statement(connection, statement).sqlstate is None, statement
        assert connection.execute("TABLE accounts").fetchall() == [(5, 5)]


@pytest.mark.xfail(reason="known issue", strict=False)
def test_upsert_in_trigger(cluster: Cluster) -> None:
    check_statements_end(cluster.get_postgres_url(), TRIGGER, CHANGE)


def test_upsert_after_change_control(cluster: Cluster) -> None:
    check_statements_end(cluster.get_postgres_url(), UPSERT, CHANGE, UPSERT)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_statements_end(url, TRIGGER, CHANGE)
