"""A secondary index that ALTER COLUMN TYPE keeps must stay consistent when the statement changes the rows' keys."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


def check_secondary_index(connection: psycopg.Connection) -> None:
    connection.execute("CREATE TABLE products (code varchar(10) PRIMARY KEY, name varchar(10) UNIQUE)")
    connection.execute("INSERT INTO products SELECT 'c' || id, 'n' || id FROM generate_series(1, 3000) AS id")
    connection.execute("ANALYZE products")
    connection.execute('ALTER TABLE products ALTER code TYPE text COLLATE "en-x-icu", ALTER name TYPE text')
    assert connection.execute("SELECT * FROM products WHERE name = 'n5'").fetchall() == [("c5", "n5")]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_index_after_key_collation_change(cluster: Cluster):
    with cluster.connect_postgres() as connection:
        check_secondary_index(connection)


def test_index_after_key_collation_change_control():
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        check_secondary_index(connection)
