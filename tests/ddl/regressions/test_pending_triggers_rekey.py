"""DDL that PostgreSQL runs without a rewrite must work in a transaction that has deferred checks pending."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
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
def test_ddl_with_pending_check(shared_cluster: Cluster, statement: str):
    with shared_cluster.connect_postgres() as connection:
        check_migration(connection, statement)


def test_ddl_with_pending_check_control():
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        for statement in STATEMENTS:
            check_migration(connection, statement)


# Statements before and after the DDL, and the outcome of the transaction.
SCENARIOS = [
    ("INSERT INTO orders VALUES (1, 'new', 9)", "SELECT", "23503"),
    ("INSERT INTO orders VALUES (1, 'new', 9)", "DELETE FROM orders", "COMMIT"),
    ("INSERT INTO orders VALUES (1, 'new', 9)", "UPDATE orders SET customer_id = 1", "COMMIT"),
    ("INSERT INTO orders VALUES (1, 'new', 9)", "INSERT INTO customers VALUES (9)", "COMMIT"),
    ("INSERT INTO orders VALUES (1, 'new', 9); UPDATE orders SET customer_id = 1", "SELECT", "COMMIT"),
    ("UPDATE orders SET customer_id = 9; SAVEPOINT ddl", "ROLLBACK TO ddl", "23503"),
    ("UPDATE orders SET customer_id = 9; SAVEPOINT ddl", "ROLLBACK TO ddl; DELETE FROM orders", "COMMIT"),
]


@pytest.mark.parametrize("statement", STATEMENTS)
def test_pending_check_follows_its_row(shared_cluster: Cluster, statement: str):
    with shared_cluster.connect_postgres() as connection:
        for before, after, expected in SCENARIOS:
            check_migration(connection, "SELECT")
            connection.execute("UPDATE orders SET id = 2")
            connection.execute(f"BEGIN; {before}; {statement}; {after}")
            outcome = run_statement(connection, "COMMIT")
            assert (outcome.sqlstate or outcome.status) == expected, (before, after)


@pytest.mark.parametrize("statement", STATEMENTS)
def test_saved_ctid_follows_its_row(shared_cluster: Cluster, statement: str):
    with shared_cluster.connect_postgres() as connection:
        check_migration(connection, "SELECT")
        with connection.transaction():
            [(ctid,)] = connection.execute("SELECT ctid FROM orders_0").fetchall()
            connection.execute(statement)
            assert connection.execute(f"DELETE FROM orders_0 WHERE ctid = '{ctid}'").rowcount == 1
