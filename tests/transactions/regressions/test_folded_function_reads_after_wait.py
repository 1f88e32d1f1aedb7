"""A function that the planner evaluates must keep the planner's snapshot across a wait for a table lock."""

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres

SETUP_SQL = """CREATE FUNCTION get_immutable_price() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
    RETURN get_stable_price(); END $$"""


def check_snapshot(url: str) -> None:
    amount = run_behind_lock(
        url,
        setup_sql=SETUP_SQL,
        lock_sql="LOCK prices",
        statement="SELECT get_immutable_price()",
        holder_sql="UPDATE prices SET amount = 11",
    )
    assert amount == b"10"


def test_function_keeps_its_snapshot(shared_cluster: Cluster) -> None:
    check_snapshot(shared_cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_snapshot(url)
