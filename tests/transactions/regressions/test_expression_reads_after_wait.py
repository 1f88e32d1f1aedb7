"""A stable function must read at the snapshot of its expression, also if an earlier part of that expression waits."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.stock_postgres import run_stock_postgres

SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE orders (id int PRIMARY KEY, status text); INSERT INTO orders VALUES (1);
    CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 10);
    CREATE TABLE charges (id int PRIMARY KEY, amount int);
    CREATE FUNCTION get_price() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
        RETURN (SELECT amount FROM prices WHERE id = 1); END $$;
    CREATE FUNCTION update_order() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        UPDATE orders SET status = 'paid' WHERE id = 1; RETURN 1; END $$;
    CREATE FUNCTION insert_order() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO orders VALUES (2); RETURN 2; END $$;
    CREATE FUNCTION compute_charge() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        RETURN update_order() * get_price(); END $$;
    CREATE PROCEDURE return_amount(INOUT amount int) LANGUAGE plpgsql AS $$ BEGIN END $$;
    INSERT INTO orders VALUES (2)"""
STATEMENTS = {
    "simple_expression": "SELECT compute_charge()",
    "call_argument": "CALL return_amount(update_order() * get_price())",
    "single_row_insert": "INSERT INTO charges VALUES (insert_order(), get_price()) RETURNING amount",
}
WAIT_QUERY = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


def check_price(url: str, statement: str) -> None:
    with (
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(url, autocommit=True) as waiter,
        psycopg.connect(url, autocommit=True) as monitor,
        psycopg.connect(url) as holder,
    ):
        waiter.execute(SCHEMA)
        holder.execute("UPDATE orders SET status = 'new'; DELETE FROM orders WHERE id = 2")
        future = executor.submit(waiter.execute, statement)
        wait_until(lambda: monitor.execute(WAIT_QUERY).rowcount, "the lock wait")
        holder.execute("UPDATE prices SET amount = 20")
        holder.commit()
        assert future.result().fetchall() == [(10,)]


def test_single_row_insert_misses_commit_during_its_wait(shared_cluster) -> None:
    check_price(shared_cluster.get_postgres_url(), STATEMENTS["single_row_insert"])


@pytest.mark.parametrize("case", ["simple_expression", "call_argument"])
def test_expression_misses_commit_during_its_wait(shared_cluster, case: str) -> None:
    check_price(shared_cluster.get_postgres_url(), STATEMENTS[case])


def test_select_list_control(shared_cluster) -> None:
    check_price(shared_cluster.get_postgres_url(), "SELECT update_order() * get_price()")


@pytest.mark.parametrize("case", STATEMENTS)
def test_stock_postgres_control(stock_url: str, case: str) -> None:
    check_price(stock_url, STATEMENTS[case])
