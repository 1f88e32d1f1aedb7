"""An exception block must not catch the lock timeout of an INSERT that precedes it."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

LOCK_TIMEOUT_SECONDS = 3
SCHEMA = """
CREATE TABLE discounts (id int PRIMARY KEY, amount int);
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE charges (order_id int, amount int);
INSERT INTO discounts VALUES (1, 30);
CREATE FUNCTION place_order(order_id int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    discount int;
BEGIN
    INSERT INTO orders VALUES (order_id);
    BEGIN
        SELECT amount INTO STRICT discount FROM discounts WHERE id = 1;
    EXCEPTION WHEN OTHERS THEN
        discount := 0;
    END;
    INSERT INTO charges VALUES (order_id, 100 - discount);
END $$;
"""


def place_blocked_order(url: str, blocked_seconds: float) -> list[int]:
    """Places an order whose key another transaction holds for `blocked_seconds`. Returns the committed charges."""
    with psycopg.connect(url, autocommit=True) as caller, psycopg.connect(url) as holder, ThreadPoolExecutor() as pool:
        caller.execute(SCHEMA)
        caller.execute(f"SET lock_timeout = '{LOCK_TIMEOUT_SECONDS}s'")
        holder.execute("INSERT INTO orders VALUES (1)")
        call = pool.submit(caller.execute, "SELECT place_order(1)")
        time.sleep(blocked_seconds)
        holder.rollback()
        with suppress(psycopg.errors.LockNotAvailable):
            call.result()
        return [amount for (amount,) in caller.execute("SELECT amount FROM charges")]


def test_timeout_fails_the_function(cluster: Cluster) -> None:
    assert place_blocked_order(cluster.get_postgres_url(), 1.5 * LOCK_TIMEOUT_SECONDS) == []


def test_short_wait_control(cluster: Cluster) -> None:
    assert place_blocked_order(cluster.get_postgres_url(), 0.3 * LOCK_TIMEOUT_SECONDS) == [70]


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert place_blocked_order(url, 1.5 * LOCK_TIMEOUT_SECONDS) == []
