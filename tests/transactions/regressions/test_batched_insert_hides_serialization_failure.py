"""A SERIALIZABLE transaction that has read a key as absent must get 40001, not 23505, if another has inserted it."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    DROP TABLE IF EXISTS users, stock;
    CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE);
    CREATE TABLE stock (sku int PRIMARY KEY, quantity int)"""
MERGE = """
    MERGE INTO stock USING (VALUES {}) AS delivery (sku, quantity) ON stock.sku = delivery.sku
    WHEN MATCHED THEN UPDATE SET quantity = stock.quantity + delivery.quantity
    WHEN NOT MATCHED THEN INSERT VALUES (delivery.sku, delivery.quantity)"""
SEVERAL_ROWS = {
    "merge": MERGE.format("(1, 5), (2, 5)"),
    "insert": "INSERT INTO users (email) VALUES ('a'), ('b')",
}


def get_sqlstate_of_loser(url: str, sql: str) -> str | None:
    """Two transactions read that the keys are absent and run `sql`. The first commits before the second runs it."""
    with psycopg.connect(url, autocommit=True) as winner, psycopg.connect(url, autocommit=True) as loser:
        winner.execute(SCHEMA)
        for connection in (winner, loser):
            connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            assert connection.execute("SELECT FROM users WHERE email IN ('a', 'b')").rowcount == 0
        winner.execute(sql.encode())
        winner.execute("COMMIT")
        try:
            loser.execute(sql.encode())
            loser.execute("COMMIT")
        except psycopg.Error as error:
            return error.sqlstate
        return None


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@pytest.mark.parametrize("name", SEVERAL_ROWS)
def test_loser_gets_a_serialization_failure(shared_cluster: Cluster, name: str) -> None:
    assert get_sqlstate_of_loser(shared_cluster.get_postgres_url(), SEVERAL_ROWS[name]) == "40001"


@pytest.mark.parametrize("name", SEVERAL_ROWS)
def test_stock_postgres_control(stock_url: str, name: str) -> None:
    assert get_sqlstate_of_loser(stock_url, SEVERAL_ROWS[name]) == "40001"
