"""ALTER COLUMN TYPE must accept a USING clause that PostgreSQL converts to the new type."""

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


def check_type_change(url: str, conversion: str) -> None:
    with psycopg.connect(url, autocommit=True) as session:
        session.execute(
            """CREATE TYPE priced_amount AS (amount int, currency text);
            CREATE TABLE orders (id int PRIMARY KEY, total int);
            INSERT INTO orders VALUES (1, 10)"""
        )
        try:
            statement = f"ALTER TABLE orders ALTER total TYPE priced_amount USING {conversion}"
            outcome = session.execute(statement.encode()).statusmessage
        except psycopg.Error as error:
            outcome = f"{error.sqlstate}: {error}"
        assert outcome == "ALTER TABLE"
        assert session.execute("SELECT total::text FROM orders").fetchall() == [("(10,EUR)",)]


def test_row_constructor_is_converted(cluster: Cluster) -> None:
    check_type_change(cluster.get_postgres_url(), "ROW(total, 'EUR')")


def test_other_untyped_expressions_are_converted(cluster: Cluster) -> None:
    with cluster.connect_postgres() as session:
        session.execute(
            """CREATE TYPE pair AS (amount int, currency text);
            CREATE TABLE orders (id int PRIMARY KEY, total int, note text);
            INSERT INTO orders VALUES (1, 10, 'a');
            ALTER TABLE orders ALTER total TYPE pair USING (total, 'EUR'), ALTER note TYPE int USING '5' COLLATE "C";"""
        )
        assert session.execute("SELECT total::text, note FROM orders").fetchall() == [("(10,EUR)", 5)]


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_type_change(url, "ROW(total, 'EUR')")
