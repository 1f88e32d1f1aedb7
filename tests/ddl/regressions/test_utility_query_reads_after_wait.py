"""A utility statement's query must keep the snapshot that it took before it waited for a table lock."""

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres

SETUP_SQL = """CREATE VIEW price_view AS TABLE prices;
    CREATE MATERIALIZED VIEW report AS TABLE prices; CREATE UNIQUE INDEX ON report (id)"""
STATEMENTS = {
    "refresh": "REFRESH MATERIALIZED VIEW report; SELECT amount FROM report",
    "refresh_concurrently": "REFRESH MATERIALIZED VIEW CONCURRENTLY report; SELECT amount FROM report",
    "create_table_as": "CREATE TABLE price_copy AS TABLE price_view; SELECT amount FROM price_copy",
    "declare": "BEGIN; DECLARE amounts CURSOR FOR SELECT amount FROM price_view; FETCH amounts; COMMIT",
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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="wrong answer: After a wait for a table lock, REFRESH MATERIALIZED VIEW, and CREATE TABLE AS or DECLARE "
    "over a view, see the commits during that wait. The result is consistent, but newer than PostgreSQL's.",
)
@pytest.mark.parametrize("statement_name", STATEMENTS)
def test_query_keeps_its_snapshot(shared_cluster: Cluster, statement_name: str) -> None:
    check_snapshot(shared_cluster.get_postgres_url(), statement_name)


@pytest.mark.parametrize("statement_name", STATEMENTS)
def test_stock_postgres_control(statement_name: str) -> None:
    with run_stock_postgres() as url:
        check_snapshot(url, statement_name)
