"""An INSERT must accept `nextval` as an argument of a set-returning function in its select list."""

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    DROP TABLE IF EXISTS runs; DROP SEQUENCE IF EXISTS first_shift;
    CREATE SEQUENCE first_shift;
    CREATE TABLE runs (token uuid PRIMARY KEY, shift bigint)"""
INSERT = "INSERT INTO runs SELECT gen_random_uuid(), generate_series(nextval('first_shift'), 3)"


def run_insert(url: str) -> str | None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA.encode())
        try:
            return connection.execute(INSERT).statusmessage
        except psycopg.Error as error:
            return error.sqlstate


def test_insert_succeeds(shared_cluster: Cluster) -> None:
    assert run_insert(shared_cluster.get_postgres_url()) == "INSERT 0 3"


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert run_insert(url) == "INSERT 0 3"
