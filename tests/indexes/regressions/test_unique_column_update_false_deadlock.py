"""An UPDATE of a unique column that waits for a foreign key check's lock must not block that lock's holder."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
DROP TABLE IF EXISTS orders, customers;
CREATE TABLE customers (id int PRIMARY KEY, email text UNIQUE, order_count int DEFAULT 0);
CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers);
INSERT INTO customers VALUES (1, 'old');
"""
EMAIL_CHANGES = [
    "UPDATE customers SET email = 'new' WHERE id = 1",
    "INSERT INTO customers VALUES (1, 'new') ON CONFLICT (id) DO UPDATE SET email = excluded.email",
]


def execute_and_commit(connection: psycopg.Connection, statement: str) -> str | None:
    """Returns the SQLSTATE of the error, if any."""
    try:
        connection.execute(statement)
        connection.commit()
    except psycopg.Error as error:
        connection.rollback()
        return error.sqlstate
    return None


def change_email_during_order(url: str, email_change: str) -> list[str | None]:
    with psycopg.connect(url) as order, psycopg.connect(url) as profile, ThreadPoolExecutor() as pool:
        assert execute_and_commit(order, SCHEMA) is None
        order.execute("INSERT INTO orders VALUES (1, 1)")
        change = pool.submit(execute_and_commit, profile, email_change)
        time.sleep(1)
        sqlstate = execute_and_commit(order, "UPDATE customers SET order_count = order_count + 1 WHERE id = 1")
        return [sqlstate, change.result()]


@pytest.mark.parametrize("email_change", EMAIL_CHANGES, ids=["update", "upsert"])
def test_both_transactions_commit(shared_cluster: Cluster, email_change: str) -> None:
    assert change_email_during_order(shared_cluster.get_postgres_url(), email_change) == [None, None]


def test_update_by_other_column_control(shared_cluster: Cluster) -> None:
    email_change = "UPDATE customers SET email = 'new' WHERE email = 'old'"
    assert change_email_during_order(shared_cluster.get_postgres_url(), email_change) == [None, None]


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for email_change in EMAIL_CHANGES:
            assert change_email_during_order(url, email_change) == [None, None]
