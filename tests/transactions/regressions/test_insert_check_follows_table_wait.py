"""A function's INSERT of an existing key must fail before its next statement waits for a table lock."""

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres

SETUP_SQL = """CREATE FUNCTION insert_price() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO prices VALUES (1, 5); RETURN (SELECT count(*) FROM charges); END $$"""
STATEMENTS = {"autocommit": "SELECT insert_price()", "block": "BEGIN; SELECT insert_price(); COMMIT"}


def check_duplicate_error(url: str, statement_name: str) -> None:
    outcome = run_behind_lock(
        url,
        setup_sql=SETUP_SQL,
        lock_sql="LOCK charges",
        statement=STATEMENTS[statement_name],
        holder_sql="DELETE FROM prices",
    )
    assert outcome == b"23505"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="wrong answer: If a function inserts a key and then waits for a table lock, the key is checked after that "
    "wait. An INSERT that PostgreSQL fails with 23505 succeeds if the duplicate is deleted meanwhile.",
)
@pytest.mark.parametrize("statement_name", STATEMENTS)
def test_duplicate_fails_before_the_wait(shared_cluster: Cluster, statement_name: str) -> None:
    check_duplicate_error(shared_cluster.get_postgres_url(), statement_name)


@pytest.mark.parametrize("statement_name", STATEMENTS)
def test_stock_postgres_control(statement_name: str) -> None:
    with run_stock_postgres() as url:
        check_duplicate_error(url, statement_name)
