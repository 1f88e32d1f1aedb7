"""A query's snapshot must not be newer than that of a statement in a function that it has called."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, is_paid bool);
CREATE FUNCTION mark_paid() RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
    was_found bool;
BEGIN
    UPDATE orders SET is_paid = true WHERE {condition};
    was_found := FOUND;
    PERFORM pg_sleep(3);
    RETURN was_found;
END $$;
"""


def insert_during_call(url: str, condition: str) -> tuple[bool, ...]:
    """Returns whether the function's UPDATE found the order, and whether the calling query did."""
    with psycopg.connect(url, autocommit=True) as caller, psycopg.connect(url, autocommit=True) as writer:
        writer.execute(SCHEMA.format(condition=condition))
        with ThreadPoolExecutor() as pool:
            call = pool.submit(caller.execute, "SELECT mark_paid(), EXISTS (SELECT FROM orders WHERE id = 7)")
            time.sleep(1)
            writer.execute("INSERT INTO orders VALUES (7, false)")
            return call.result().fetchall()[0]


def test_query_misses_order_that_its_function_missed(cluster: Cluster) -> None:
    assert insert_during_call(cluster.get_postgres_url(), "id = 7") != (False, True)


def test_range_update_control(cluster: Cluster) -> None:
    assert insert_during_call(cluster.get_postgres_url(), "id >= 7") != (False, True)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert insert_during_call(url, "id = 7") != (False, True)
