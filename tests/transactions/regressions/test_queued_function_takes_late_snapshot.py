"""An UPDATE inside a volatile function must keep its snapshot, however many calls wait for its row."""

from collections import Counter
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.blocked_statement import LOCK_WAITERS_SQL, RESET_SQL
from harness.pending_queries import receive_outcome
from harness.stock_postgres import run_stock_postgres

FUNCTION_SQL = """CREATE FUNCTION charge_price(OUT price int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE charges SET amount = get_stable_price() WHERE id = 1 RETURNING amount INTO price; END $$"""
ALL_WAITERS_SQL = f"{LOCK_WAITERS_SQL} OR wait_event = 'WaterlineGateway'"
CLIENT_COUNT = 20


def check_prices(url: str) -> None:
    with ExitStack() as stack, psycopg.connect(url, autocommit=True) as holder:
        holder.execute(f"{RESET_SQL}; {FUNCTION_SQL}".encode())
        observer = stack.enter_context(psycopg.connect(url, autocommit=True))
        waiters = [stack.enter_context(psycopg.connect(url, autocommit=True)).pgconn for _ in range(CLIENT_COUNT)]
        with holder.transaction():
            holder.execute("UPDATE charges SET amount = 1 WHERE id = 1")
            for waiter in waiters:
                waiter.send_query(b"SELECT charge_price()")
            wait_until(lambda: observer.execute(LOCK_WAITERS_SQL).rowcount, "a listed lock wait")
            wait_until(lambda: observer.execute(ALL_WAITERS_SQL).rowcount == CLIENT_COUNT, "the waits of all clients")
            holder.execute("UPDATE prices SET amount = 11")
        assert Counter(map(receive_outcome, waiters)) == {b"10": CLIENT_COUNT}


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="wrong answer: If more than 8 calls of a volatile function wait for one row, the later ones run again from "
    "the start, so the statements up to that wait see the commits during it.",
)
def test_more_waiters_than_row_tickets(shared_cluster: Cluster) -> None:
    check_prices(shared_cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_prices(url)
