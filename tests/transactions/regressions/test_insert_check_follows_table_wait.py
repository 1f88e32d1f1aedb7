"""A function's INSERT of an existing key must fail before its next statement waits for a table lock."""

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.price_change import SCHEMA
from harness.sessions import get_summary, open_sessions
from harness.stock_postgres import run_stock_postgres

SETUP_SQL = """CREATE FUNCTION insert_price() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO prices VALUES (1, 5); RETURN (SELECT count(*) FROM charges); END $$;
    CREATE FUNCTION insert_before_handler() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO prices VALUES (1, 5);
    BEGIN RETURN (SELECT count(*) FROM charges); EXCEPTION WHEN OTHERS THEN RETURN -1; END; END $$;
    CREATE FUNCTION insert_inside_handler() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO prices VALUES (1, 5), (2, run_sql('TABLE charges')); RETURN 'inserted';
    EXCEPTION WHEN unique_violation THEN RETURN SQLSTATE; END $$"""
STATEMENTS = {
    "autocommit": "SELECT insert_price()",
    "block": "BEGIN; SELECT insert_price(); COMMIT",
    "returning": "BEGIN; INSERT INTO prices VALUES (1, 5) RETURNING run_sql('TABLE charges'); COMMIT",
    "before_handler": "BEGIN; SELECT insert_before_handler(); COMMIT",
    "inside_handler": "SELECT insert_inside_handler()",
}


def check_duplicate_error(url: str, statement_name: str) -> None:
    outcome = run_behind_lock(
        url,
        setup_sql=SETUP_SQL,
        lock_sql="LOCK charges",
        statement=STATEMENTS[statement_name],
        holder_sql="DELETE FROM prices",
    )
    assert outcome == b"23505"


@pytest.mark.parametrize("statement_name", STATEMENTS)
def test_duplicate_fails_before_the_wait(shared_cluster: Cluster, statement_name: str) -> None:
    check_duplicate_error(shared_cluster.get_postgres_url(), statement_name)


@pytest.mark.parametrize("statement_name", STATEMENTS)
def test_stock_postgres_control(statement_name: str) -> None:
    with run_stock_postgres() as url:
        check_duplicate_error(url, statement_name)


def test_key_is_locked_during_the_wait(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 0, 1) as (holder, waiter, inserter):
        holder.run_checked(f"{SCHEMA}; {SETUP_SQL}; DELETE FROM prices")
        holder.run_checked("BEGIN; LOCK charges")
        waiter.run_checked("BEGIN")
        call = waiter.start_blocked("SELECT insert_price()")
        insert = inserter.start_blocked("INSERT INTO prices VALUES (1, 6)")
        holder.run_checked("COMMIT")
        assert get_summary(call) == "2"
        waiter.run_checked("COMMIT")
        assert get_summary(insert) == "23505"


@pytest.mark.parametrize(("ending", "expected"), [("COMMIT", "23505"), ("ROLLBACK", "2"), ("cancel", "57014")])
def test_check_waits_for_another_insert(shared_cluster: Cluster, ending: str, expected: str) -> None:
    with open_sessions(shared_cluster, 0, 0, 0) as (holder, waiter, inserter):
        holder.run_checked(f"{SCHEMA}; {SETUP_SQL}; DELETE FROM prices")
        holder.run_checked("BEGIN; LOCK charges")
        inserter.run_checked("BEGIN; INSERT INTO prices VALUES (1, 6)")
        waiter.run_checked("BEGIN")
        call = waiter.start_blocked("SELECT insert_price()")
        inserter.run_checked(f"SELECT pg_cancel_backend({waiter.pid})" if ending == "cancel" else ending)
        if ending == "ROLLBACK":
            holder.run_checked("COMMIT")
        assert get_summary(call) == expected
