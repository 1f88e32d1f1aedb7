"""A foreign key that is validated in the ALTER TABLE that changes the rows' keys must read rebuilt indexes."""

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    CREATE TABLE products (code varchar(10) PRIMARY KEY, name varchar(10) UNIQUE, parent_name varchar(10));
    INSERT INTO products SELECT 'c' || id, 'n' || id, 'n' || (id / 2 + 1) FROM generate_series(1, 3000) AS id;
    ANALYZE products"""


def add_foreign_key(connection: psycopg.Connection) -> None:
    connection.execute(SCHEMA)
    # The validation query must use the index on `name`.
    connection.execute("SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_seqscan = off")
    connection.execute(
        """ALTER TABLE products ALTER code TYPE text COLLATE "en-x-icu", ALTER name TYPE text,
           ADD FOREIGN KEY (parent_name) REFERENCES products (name)"""
    )
    assert connection.execute("SELECT code FROM products WHERE name = 'n5'").fetchall() == [("c5",)]


def test_foreign_key_is_added_with_a_key_collation_change(cluster: Cluster):
    with cluster.connect_postgres() as connection:
        add_foreign_key(connection)


def test_foreign_key_is_added_with_a_key_collation_change_control():
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        add_foreign_key(connection)
