"""DDL that PostgreSQL runs without a rewrite must work in a transaction that has deferred checks pending."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

STATEMENTS = [
    "ALTER TABLE orders ADD PRIMARY KEY (id)",
    "ALTER TYPE state RENAME VALUE 'new' TO 'open'",
]


def check_migration(connection: psycopg.Connection, statement: str) -> None:
    connection.execute(
        """DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TYPE state AS ENUM ('new');
           CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1);
           CREATE TABLE orders (id int NOT NULL, state state, customer_id int REFERENCES customers INITIALLY DEFERRED)
               PARTITION BY RANGE (id);
           CREATE TABLE orders_0 PARTITION OF orders FOR VALUES FROM (0) TO (100)"""
    )
    with connection.transaction():
        connection.execute("INSERT INTO orders VALUES (1, 'new', 1)")
        connection.execute(statement)
    assert connection.execute("SELECT id FROM orders").fetchall() == [(1,)]


@pytest.mark.parametrize("statement", STATEMENTS)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_ddl_with_pending_check(shared_cluster: Cluster, statement: str):
    with shared_cluster.connect_postgres() as connection:
        check_migration(connection, statement)


def test_ddl_with_pending_check_control():
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        for statement in STATEMENTS:
            check_migration(connection, statement)
