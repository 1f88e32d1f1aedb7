"""A utility statement's query must keep the snapshot that it took before it waited for a table lock."""

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.price_change import SCHEMA
from harness.sessions import STATEMENT_TIMEOUT_SECONDS, open_sessions
from harness.stock_postgres import run_stock_postgres

SETUP_SQL = """CREATE VIEW price_view AS TABLE prices;
    CREATE MATERIALIZED VIEW report AS TABLE prices; CREATE UNIQUE INDEX ON report (id)"""
STATEMENTS = {
    "refresh": "REFRESH MATERIALIZED VIEW report; SELECT amount FROM report",
    "refresh_concurrently": "REFRESH MATERIALIZED VIEW CONCURRENTLY report; SELECT amount FROM report",
    "create_table_as": "CREATE TABLE price_copy AS TABLE price_view; SELECT amount FROM price_copy",
    "declare": "BEGIN; DECLARE amounts CURSOR FOR SELECT amount FROM price_view; FETCH amounts; COMMIT",
    "explain": "EXPLAIN ANALYZE CREATE TABLE price_copy AS TABLE price_view; SELECT amount FROM price_copy",
    "column_default": "ALTER TABLE prices ADD old_amount int DEFAULT get_stable_price(); SELECT old_amount FROM prices",
}


def check_snapshot(url: str, statement_name: str) -> None:
    amount = run_behind_lock(
        url,
        setup_sql=SETUP_SQL,
        lock_sql="LOCK prices",
        statement=STATEMENTS[statement_name],
        holder_sql="UPDATE prices SET amount = 11",
    )
    assert amount == b"10"


@pytest.mark.parametrize("statement_name", STATEMENTS)
def test_query_keeps_its_snapshot(shared_cluster: Cluster, statement_name: str) -> None:
    check_snapshot(shared_cluster.get_postgres_url(), statement_name)


@pytest.mark.parametrize("statement_name", STATEMENTS)
def test_stock_postgres_control(statement_name: str) -> None:
    with run_stock_postgres() as url:
        check_snapshot(url, statement_name)


@pytest.mark.parametrize("holder_index", [0, 1])
@pytest.mark.parametrize(
    ("table", "statement"),
    [
        ("report", STATEMENTS["refresh"]),
        ("charges", "ALTER TABLE charges DROP amount, ADD amount int DEFAULT get_stable_price()"),
    ],
)
def test_statement_waits_for_a_reader(shared_cluster: Cluster, holder_index: int, table: str, statement: str) -> None:
    with open_sessions(shared_cluster, holder_index, 0) as (holder, waiter):
        holder.run_checked(f"{SCHEMA}; {SETUP_SQL}")
        holder.run_checked(f"BEGIN; TABLE {table}")
        future = waiter.start_blocked(statement)
        holder.run_checked("UPDATE prices SET amount = 11; COMMIT")
        assert future.result(STATEMENT_TIMEOUT_SECONDS).sqlstate is None
        assert waiter.run(f"SELECT DISTINCT amount FROM {table}") == "10"
