"""CREATE TABLE AS must read all tables at one snapshot, also a table that its query locks against writers."""

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.price_change import PRICE
from harness.stock_postgres import run_stock_postgres

QUERY = f"""SELECT concat_ws(',', (SELECT count(*) FROM charges), run_sql('LOCK prices IN SHARE MODE'), {PRICE})"""
CREATE_SQL = f"CREATE TABLE report AS {QUERY}; TABLE report"


def check_snapshot(url: str, statement: str = CREATE_SQL) -> None:
    values = run_behind_lock(
        url,
        setup_sql="",
        lock_sql="UPDATE prices SET amount = 11",
        statement=statement,
        holder_sql="INSERT INTO charges VALUES (3)",
    )
    assert values == b"2,0,10"


def test_plain_query_control(shared_cluster: Cluster) -> None:
    check_snapshot(shared_cluster.get_postgres_url(), QUERY)


def test_tables_are_read_at_one_snapshot(shared_cluster: Cluster) -> None:
    check_snapshot(shared_cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_snapshot(url)
