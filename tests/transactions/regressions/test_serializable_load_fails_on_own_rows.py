"""A SERIALIZABLE transaction that reads only the rows that it has inserted must not conflict with another key."""

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
DROP TABLE IF EXISTS orders, items;
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders);
"""


def load_orders(url: str, row_count: int) -> None:
    with psycopg.connect(url, autocommit=True) as loader, psycopg.connect(url, autocommit=True) as other:
        loader.execute(SCHEMA)
        loader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        loader.execute("INSERT INTO orders SELECT 2 * i FROM generate_series(1, %s::int) AS i", [row_count])
        loader.execute("INSERT INTO items SELECT i, 2 * i FROM generate_series(1, %s::int) AS i", [row_count])
        other.execute("INSERT INTO orders VALUES (101)")
        loader.execute("COMMIT")


def test_large_load_commits(shared_cluster: Cluster) -> None:
    load_orders(shared_cluster.get_postgres_url(), 5000)


def test_smaller_load_control(shared_cluster: Cluster) -> None:
    load_orders(shared_cluster.get_postgres_url(), 4000)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        load_orders(url, 5000)
