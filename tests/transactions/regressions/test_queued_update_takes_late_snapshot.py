"""An UPDATE must read other tables at its own snapshot, however many statements wait for its row."""

from collections import Counter
from contextlib import ExitStack

import psycopg

from harness import wait_until
from harness.pending_queries import receive_outcome
from harness.stock_postgres import run_stock_postgres

SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 1000);
    CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 10);
    CREATE FUNCTION get_price() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
        RETURN (SELECT amount FROM prices WHERE id = 1); END $$"""
CHARGE = b"""UPDATE accounts SET balance = balance - amount FROM prices
    WHERE accounts.id = 1 AND prices.id = 1 AND balance > 0 RETURNING amount"""
INCREMENT = b"UPDATE accounts SET balance = balance - get_price() WHERE id = 1 RETURNING get_price()"
# Repeating the blocked increments as increments hid their waits for 11 s.
LOCK_WAIT_TIMEOUT_SECONDS = 10


def wait_for_lock_waits(observer: psycopg.Connection, pids: list[int]) -> None:
    """A statement's snapshot is fixed only once its wait shows as `Lock`."""
    sql = "SELECT count(*) FROM pg_stat_activity WHERE pid = ANY(%s) AND wait_event_type = 'Lock'"
    wait_until(
        lambda: observer.execute(sql, [pids]).fetchone() == (len(pids),),
        f"{len(pids)} lock waits",
        LOCK_WAIT_TIMEOUT_SECONDS,
    )


def check_prices(url: str, client_count: int, statement: bytes = CHARGE, is_cached: bool = False) -> None:
    with ExitStack() as stack, psycopg.connect(url, autocommit=True) as holder:
        holder.execute(SCHEMA)
        observer = stack.enter_context(psycopg.connect(url, autocommit=True))
        waiters = [stack.enter_context(psycopg.connect(url, autocommit=True)).pgconn for _ in range(client_count)]
        if is_cached:
            for waiter in waiters:
                waiter.exec_(statement)
        with holder.transaction():
            holder.execute("UPDATE accounts SET balance = 2000")
            for waiter in waiters:
                waiter.send_query(statement)
            wait_for_lock_waits(observer, [waiter.backend_pid for waiter in waiters])
            holder.execute("UPDATE prices SET amount = 20")
        assert Counter(map(receive_outcome, waiters)) == {b"10": client_count}


def test_more_waiters_than_row_tickets(shared_cluster) -> None:
    check_prices(shared_cluster.get_postgres_url(), 12)


def test_stable_function_after_a_wait_in_the_gateway(shared_cluster) -> None:
    check_prices(shared_cluster.get_postgres_url(), 30, INCREMENT)


def test_blocked_increments_of_a_cached_row(shared_cluster) -> None:
    check_prices(shared_cluster.get_postgres_url(), 30, INCREMENT, is_cached=True)


def test_eight_waiters_control(shared_cluster) -> None:
    check_prices(shared_cluster.get_postgres_url(), 8)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_prices(url, 12)
