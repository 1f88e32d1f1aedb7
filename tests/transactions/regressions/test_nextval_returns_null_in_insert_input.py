"""`nextval` must return a value wherever the input of an INSERT calls it, also inside a user's function."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE SEQUENCE invoice_numbers START 100;
    CREATE TABLE orders (id int PRIMARY KEY, customer_id int);
    CREATE TABLE invoices (id serial PRIMARY KEY, customer_id int UNIQUE, number bigint);
    INSERT INTO orders SELECT id, id FROM generate_series(1, 1000) AS id;
    ANALYZE orders;
    CREATE FUNCTION take_first_number(number bigint, order_id int) RETURNS bigint LANGUAGE sql VOLATILE
        AS $$SELECT coalesce(number, nextval('invoice_numbers'))$$;
    CREATE AGGREGATE take_group_number(int) (SFUNC = take_first_number, STYPE = bigint);
    CREATE FUNCTION get_last_order() RETURNS int LANGUAGE plpgsql STABLE
        AS $$BEGIN RETURN 2 + 0 * nextval('invoice_numbers'); END$$"""
CASES = {
    "aggregate": "SELECT customer_id, take_group_number(id) FROM orders WHERE id <= 3 GROUP BY customer_id",
    "window": "SELECT customer_id, take_group_number(id) OVER (PARTITION BY id) FROM orders WHERE id <= 3",
    "bitmap_condition": "SELECT customer_id, 1 FROM orders WHERE id <= get_last_order() OR id = 900",
}


def count_numbered_invoices(url: str, name: str) -> int:
    with psycopg.connect(url, autocommit=True) as connection:
        for sql in (SCHEMA, f"INSERT INTO invoices (customer_id, number) {CASES[name]}"):
            connection.execute(sql.encode())
        return connection.execute("SELECT FROM invoices WHERE number IS NOT NULL").rowcount


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@pytest.mark.parametrize("name", CASES)
def test_nextval_has_a_value(shared_cluster: Cluster, name: str) -> None:
    assert count_numbered_invoices(shared_cluster.get_postgres_url(), name) == 3


@pytest.mark.parametrize("name", CASES)
def test_stock_postgres_control(stock_url: str, name: str) -> None:
    assert count_numbered_invoices(stock_url, name) == 3
