"""A block with a deferred foreign key check must continue, whatever the table's generated columns and indexes call."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SQL_FUNCTION = "LANGUAGE sql IMMUTABLE AS 'SELECT 1.19'"
PLPGSQL_FUNCTION = "LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 1.19; END'"
SCHEMA = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE FUNCTION get_tax_factor() RETURNS numeric {definition};
    CREATE TABLE customers (id int PRIMARY KEY);
    CREATE TABLE orders (
        id int PRIMARY KEY,
        customer_id int REFERENCES customers DEFERRABLE INITIALLY DEFERRED,
        net numeric,
        gross numeric GENERATED ALWAYS AS (net * get_tax_factor()) STORED);
    INSERT INTO customers VALUES (1), (2);
    INSERT INTO orders VALUES (1, 1, 10)"""
EXPECTED = {"COMMIT": "COMMIT", "other session": "SELECT 1"}


def run_statement(connection: psycopg.Connection, sql: str) -> str | None:
    try:
        return connection.execute(sql.encode()).statusmessage
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def move_order(url: str, definition: str) -> dict[str, str | None]:
    """Returns the results of the block's COMMIT, and of a later query in an unrelated session."""
    with psycopg.connect(url, autocommit=True) as writer, psycopg.connect(url, autocommit=True) as other:
        writer.execute(SCHEMA.format(definition=definition).encode())
        other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM customers")
        for sql in ("BEGIN", "UPDATE orders SET customer_id = 2 WHERE id = 1"):
            writer.execute(sql.encode())
        results = {"COMMIT": run_statement(writer, "COMMIT")}
        results["other session"] = run_statement(other, "SELECT FROM customers WHERE id = 1")
        other.close()
        return results


def insert_indexed_order(url: str) -> str | None:
    """Returns the result of COMMIT. Another session takes the backend of the INSERT, so COMMIT runs on a second one."""
    with psycopg.connect(url, autocommit=True) as writer, psycopg.connect(url, autocommit=True) as other:
        writer.execute(SCHEMA.format(definition=PLPGSQL_FUNCTION).encode())
        writer.execute("ALTER TABLE orders DROP gross; CREATE INDEX ON orders ((net * get_tax_factor()))")
        for sql in ("BEGIN", "INSERT INTO orders VALUES (2, 1, 10)"):
            writer.execute(sql.encode())
        other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
        return run_statement(writer, "COMMIT")


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@pytest.mark.parametrize("definition", [SQL_FUNCTION, PLPGSQL_FUNCTION], ids=["sql", "plpgsql"])
def test_block_commits(cluster: Cluster, definition: str) -> None:
    assert move_order(cluster.get_postgres_url(), definition) == EXPECTED
    assert cluster.query("SELECT customer_id FROM orders") == [(2,)]


def test_insert_with_an_expression_index_commits(cluster: Cluster) -> None:
    assert insert_indexed_order(cluster.get_postgres_url()) == "COMMIT"


@pytest.mark.parametrize("definition", [SQL_FUNCTION, PLPGSQL_FUNCTION], ids=["sql", "plpgsql"])
def test_stock_postgres_control(stock_url: str, definition: str) -> None:
    assert move_order(stock_url, definition) == EXPECTED
    assert insert_indexed_order(stock_url) == "COMMIT"
