"""A statement that was seen to wait for a row must read other tables with the snapshot from before that wait."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.stock_postgres import run_stock_postgres

SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders VALUES (1, 0);
    CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 10);
    CREATE FUNCTION get_price() RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT price FROM prices WHERE id = 1); END';
    CREATE FUNCTION clear_order() RETURNS int LANGUAGE sql
        AS 'UPDATE orders SET total = 0 WHERE id = 1 RETURNING total'"""
STATEMENTS = {
    "update": "UPDATE orders SET total = total + get_price() WHERE id = 1 RETURNING total",
    "upsert": """INSERT INTO orders VALUES (1, 0)
        ON CONFLICT (id) DO UPDATE SET total = (SELECT price FROM prices WHERE id = 1) RETURNING total""",
    "delete": "DELETE FROM orders WHERE id = 1 RETURNING get_price()",
    "locking_read": "SELECT get_price() FROM orders WHERE id = 1 FOR UPDATE",
    "enclosing_query": "SELECT clear_order() + (SELECT price FROM prices WHERE id = 1)",
}


@pytest.fixture(scope="module", params=["waterline", "stock_postgres_control"])
def url(request, start_shared_cluster) -> Iterator[str]:
    if request.param == "waterline":
        yield start_shared_cluster(computes=1).get_postgres_url()
    else:
        with run_stock_postgres() as stock_url:
            yield stock_url


def check_price(url: str, statement: str) -> None:
    with (
        psycopg.connect(url, autocommit=True) as waiter,
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(url, autocommit=True) as holder,
    ):
        holder.execute(SCHEMA)
        holder.execute("BEGIN; SELECT FROM orders FOR UPDATE")
        blocker_query = f"SELECT unnest(pg_blocking_pids({waiter.info.backend_pid}))"
        future = executor.submit(waiter.execute, statement)
        wait_until(lambda: holder.execute(blocker_query).rowcount > 0, "the lock wait")
        holder.execute("UPDATE prices SET price = 99; COMMIT")
        assert future.result().fetchall() == [(10,)]


@pytest.mark.parametrize("case", STATEMENTS)
def test_waiter_reads_the_old_price(url: str, case: str) -> None:
    check_price(url, STATEMENTS[case])


def test_update_without_a_key_control(url: str) -> None:
    check_price(url, "UPDATE orders SET total = total + get_price() RETURNING total")
