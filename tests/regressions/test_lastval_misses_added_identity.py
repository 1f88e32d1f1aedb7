"""`lastval` must return the last value with which ADD COLUMN has numbered a table's rows."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


def check_last_value(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE SEQUENCE codes START 50")
        connection.execute("CREATE TABLE items AS SELECT nextval('codes') FROM generate_series(1, 3)")
        connection.execute("ALTER TABLE items ADD id int GENERATED ALWAYS AS IDENTITY")
        assert connection.execute("SELECT lastval()").fetchall() == [(3,)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_added_identity_sets_lastval(cluster: Cluster) -> None:
    check_last_value(cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_last_value(url)
