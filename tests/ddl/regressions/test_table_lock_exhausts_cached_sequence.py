"""A lock on an unrelated table must not use up a sequence that has CACHE above 1."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

ROW_COUNT = 50
SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE staging (id int);
    CREATE TABLE imports (id smallint GENERATED ALWAYS AS IDENTITY (CACHE 1000) PRIMARY KEY);
    CREATE SEQUENCE tickets MAXVALUE 100 CACHE 20 CYCLE"""
QUERIES = {"identity": "INSERT INTO imports DEFAULT VALUES RETURNING id", "cycle": "SELECT nextval('tickets')"}


def check_values(url: str, case: str, unrelated_statement: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA)
        rows = []
        for _ in range(ROW_COUNT):
            rows += connection.execute(QUERIES[case]).fetchall()
            connection.execute(unrelated_statement)
    assert [value for (value,) in rows] == list(range(1, ROW_COUNT + 1))


@pytest.mark.parametrize("case", QUERIES)
def test_values_between_truncations(shared_cluster: Cluster, case: str) -> None:
    check_values(shared_cluster.get_postgres_url(), case, "TRUNCATE staging")


@pytest.mark.parametrize("case", QUERIES)
def test_values_between_deletions_control(shared_cluster: Cluster, case: str) -> None:
    check_values(shared_cluster.get_postgres_url(), case, "DELETE FROM staging")


@pytest.mark.parametrize("case", QUERIES)
def test_stock_postgres_control(case: str) -> None:
    with run_stock_postgres() as url:
        check_values(url, case, "TRUNCATE staging")
