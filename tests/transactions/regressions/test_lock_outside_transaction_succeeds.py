"""LOCK TABLE outside a transaction block fails with 25P01, because its lock would be released at once."""

import psycopg

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres


def check_lock_is_refused(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        assert run_statement(connection, "LOCK TABLE orders").sqlstate == "25P01"


def test_lock_requires_transaction_block(shared_cluster: Cluster):
    check_lock_is_refused(shared_cluster.get_postgres_url())


def test_lock_requires_transaction_block_control():
    with run_stock_postgres() as url:
        check_lock_is_refused(url)
