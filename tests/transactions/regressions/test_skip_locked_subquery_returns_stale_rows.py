"""Each execution of a correlated subquery with SKIP LOCKED must return the rows for its own parameters."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

# The orders 1 to 100 have three items each. The orders 101 and 102 have none.
SCHEMA = """
    DROP TABLE IF EXISTS orders, items;
    CREATE TABLE orders (id int PRIMARY KEY, state text);
    CREATE TABLE items (id int PRIMARY KEY, order_id int);
    CREATE INDEX ON items (order_id);
    INSERT INTO orders SELECT id, 'new' FROM generate_series(1, 102) AS id;
    INSERT INTO items SELECT id, 1 + (id - 1) / 3 FROM generate_series(1, 300) AS id;
    ANALYZE orders, items"""
HAS_ITEM = "EXISTS (SELECT FROM items WHERE items.order_id = orders.id FOR UPDATE SKIP LOCKED)"
# Each statement leaves 100 orders that satisfy the condition beside it.
CASES = {
    "delete": (f"DELETE FROM orders WHERE NOT {HAS_ITEM}", "true"),
    "update": (f"UPDATE orders SET state = 'ready' WHERE {HAS_ITEM}", "state = 'ready'"),
    "array": (
        "UPDATE orders SET state = ARRAY(SELECT order_id FROM items WHERE order_id = orders.id FOR SHARE SKIP LOCKED)",
        "state::int[] = ARRAY[id, id, id]",
    ),
    "modifying_cte": (f"WITH gone AS (DELETE FROM orders WHERE NOT {HAS_ITEM}) SELECT", "true"),
}


def count_orders(url: str, name: str) -> int:
    statement, condition = CASES[name]
    with psycopg.connect(url, autocommit=True) as connection:
        for sql in (SCHEMA, statement):
            connection.execute(sql.encode())
        return connection.execute(f"SELECT FROM orders WHERE {condition}".encode()).rowcount


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@pytest.mark.parametrize("name", CASES)
def test_subquery_finds_the_items_of_each_order(shared_cluster: Cluster, name: str) -> None:
    assert count_orders(shared_cluster.get_postgres_url(), name) == 100


@pytest.mark.parametrize("name", CASES)
def test_stock_postgres_control(stock_url: str, name: str) -> None:
    assert count_orders(stock_url, name) == 100
