"""An upsert during the rewrite of a table can use an index whose keys have that table's row type."""

import psycopg
import pytest

from ddl.regressions.test_event_trigger_upsert_never_ends import SCHEMA
from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = (
    "other: While ALTER TABLE changes a column and rewrites the table, an upsert into that same table, in its "
    "`table_rewrite` trigger or in a default, fails with 55006 if the unique index has keys of the table's row type."
)
SETUP = f"""
    DROP SCHEMA public CASCADE; CREATE SCHEMA public; SET statement_timeout = '60s';
    {SCHEMA.replace("TYPE account_key AS", "TABLE account_key")};
    INSERT INTO accounts VALUES (5, 5); INSERT INTO account_key SELECT 1, generate_series(4, 7);
    CREATE FUNCTION save_account(new_number int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        BEGIN
            INSERT INTO accounts VALUES (-1, 5) ON CONFLICT DO NOTHING;
            RAISE division_by_zero;
        EXCEPTION WHEN division_by_zero THEN
        END;
        WITH saved AS (
            INSERT INTO accounts VALUES (new_number, new_number)
            ON CONFLICT (build_key(number)) DO UPDATE SET id = accounts.id + 100
        ) SELECT 1 INTO new_number;
        RETURN new_number;
    END $$"""
TRIGGER = "CREATE EVENT TRIGGER add_account ON table_rewrite EXECUTE FUNCTION add_account()"
ADD_COLUMN = "ALTER TABLE account_key ADD branch int DEFAULT random()"
CHANGES = {
    "trigger": f"{TRIGGER}; {ADD_COLUMN}",
    "default": "ALTER TABLE account_key ADD branch int DEFAULT save_account(5)",
    "using": "ALTER TABLE account_key ADD branch int, ALTER region TYPE int USING save_account(number)",
    "own_writes": f"INSERT INTO accounts VALUES (6, 6); {TRIGGER}; {ADD_COLUMN}; "
    "ALTER TABLE account_key DROP branch, ADD desk int DEFAULT save_account(6)",
}
OWN_TABLE_CHANGE = f"""DROP INDEX accounts_build_key_idx; CREATE UNIQUE INDEX ON accounts ((accounts)); {TRIGGER};
    ALTER TABLE accounts ADD branch int DEFAULT random() * 0"""
OWN_TABLE_ROWS = [(-9, 5, 0), (-5, 5, 0), (5, 5, 0), (9, 5, 0)]


def list_accounts_after(url: str, change: str) -> str | list[tuple[object, ...]]:
    """Returns the SQLSTATE of `change`, or the accounts after it and after inserts that must find duplicates."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SETUP.encode())
        if sqlstate := run_statement(connection, change).sqlstate:
            return sqlstate
        connection.execute("INSERT INTO accounts SELECT -id, number FROM accounts ON CONFLICT DO NOTHING")
        return connection.execute("TABLE accounts ORDER BY id").fetchall()


@pytest.mark.parametrize("name", CHANGES)
def test_upsert_succeeds(shared_cluster: Cluster, name: str) -> None:
    with run_stock_postgres() as url:
        expected_rows = list_accounts_after(url, CHANGES[name])
    assert isinstance(expected_rows, list)
    assert list_accounts_after(shared_cluster.get_postgres_url(), CHANGES[name]) == expected_rows
    shared_cluster.tier()
    shared_cluster.run_command("verify")


@pytest.mark.xfail(reason=XFAIL_REASON, raises=AssertionError, strict=True)
def test_upsert_into_rewritten_table_succeeds(shared_cluster: Cluster) -> None:
    assert list_accounts_after(shared_cluster.get_postgres_url(), OWN_TABLE_CHANGE) == OWN_TABLE_ROWS


def test_upsert_into_rewritten_table_ends(shared_cluster: Cluster) -> None:
    assert list_accounts_after(shared_cluster.get_postgres_url(), OWN_TABLE_CHANGE) in (OWN_TABLE_ROWS, "55006")


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert list_accounts_after(url, OWN_TABLE_CHANGE) == OWN_TABLE_ROWS
