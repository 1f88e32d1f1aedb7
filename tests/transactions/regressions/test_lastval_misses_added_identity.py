"""`lastval` must return the last value with which ADD COLUMN has numbered a table's rows."""

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


def check_last_value(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE SEQUENCE codes START 50")
        connection.execute("CREATE TABLE items AS SELECT nextval('codes') FROM generate_series(1, 3)")
        connection.execute("ALTER TABLE items ADD id int GENERATED ALWAYS AS IDENTITY")
        assert connection.execute("SELECT lastval()").fetchall() == [(3,)]
        connection.execute(
            """ALTER TABLE items ADD number int GENERATED ALWAYS AS IDENTITY (START 11 CACHE 20),
            ADD copy bigint DEFAULT lastval(), ADD code bigint DEFAULT nextval('codes')"""
        )
        assert connection.execute("SELECT lastval(), currval('items_number_seq')").fetchall() == [(55, 13)]
        assert connection.execute("SELECT count(*) FROM items WHERE copy = number").fetchall() == [(3,)]
        connection.execute("CREATE TEMPORARY TABLE drafts ()")
        connection.execute("ALTER TABLE drafts ADD id int GENERATED ALWAYS AS IDENTITY")
        assert connection.execute("SELECT lastval()").fetchall() == [(55,)]


def test_added_identity_sets_lastval(cluster: Cluster) -> None:
    check_last_value(cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_last_value(url)
