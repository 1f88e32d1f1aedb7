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


def test_upsert_in_trigger(cluster: Cluster) -> None:
    check_statements_end(cluster.get_postgres_url(), TRIGGER, CHANGE)


def test_upsert_after_change_control(cluster: Cluster) -> None:
    check_statements_end(cluster.get_postgres_url(), UPSERT, CHANGE, UPSERT)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_statements_end(url, TRIGGER, CHANGE)


WRITES = """UPDATE accounts SET number = 6 WHERE id = 5;
    INSERT INTO accounts VALUES (7, 6), (8, 5) ON CONFLICT DO NOTHING"""
# Maps a name to the further schema, the event, the trigger's statements, and the change that fires it.
TRIGGER_CASES = {
    "drop_attribute": ("", "sql_drop", WRITES, "ALTER TYPE account_key DROP ATTRIBUTE region"),
    "cascade": (
        "CREATE DOMAIN code AS text; ALTER TYPE account_key ADD ATTRIBUTE code code",
        "sql_drop",
        WRITES,
        "DROP DOMAIN code CASCADE",
    ),
    "whole_row": (
        "CREATE UNIQUE INDEX ON accounts ((accounts))",
        "ddl_command_end",
        WRITES,
        "ALTER TABLE accounts ADD note text",
    ),
    "rename_value": (
        "CREATE TYPE state AS ENUM ('new'); ALTER TABLE accounts ADD state state; UPDATE accounts SET state = 'new'",
        "ddl_command_end",
        WRITES,
        "ALTER TYPE state RENAME VALUE 'new' TO 'open'",
    ),
    "promote_index": (
        "ALTER TABLE accounts DROP CONSTRAINT accounts_pkey; CREATE UNIQUE INDEX numbers ON accounts (number)",
        "ddl_command_end",
        WRITES,
        "ALTER TABLE accounts ADD PRIMARY KEY USING INDEX numbers, ADD FOREIGN KEY (number) REFERENCES accounts",
    ),
}


def list_rows_after_trigger(url: str, case_name: str) -> list[tuple[object, ...]]:
    schema, event, body, change = TRIGGER_CASES[case_name]
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"{SCHEMA}; INSERT INTO accounts VALUES (5, 5); {schema}; SET statement_timeout = '30s'")
        connection.execute(
            f"""CREATE FUNCTION write_rows() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN {body}; END';
                CREATE EVENT TRIGGER write_rows ON {event} EXECUTE FUNCTION write_rows()"""
        )
        for statement in (UPSERT, change, UPSERT):
            connection.execute(statement)
        return connection.execute("TABLE accounts ORDER BY id").fetchall()


@pytest.mark.parametrize("case_name", TRIGGER_CASES)
def test_trigger_sees_the_completed_change(cluster: Cluster, case_name: str) -> None:
    with run_stock_postgres() as url:
        assert list_rows_after_trigger(cluster.get_postgres_url(), case_name) == list_rows_after_trigger(url, case_name)
    cluster.tier()
    cluster.run_command("verify")
