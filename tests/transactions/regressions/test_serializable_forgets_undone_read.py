"""SERIALIZABLE must validate the read of a key whose insert the transaction has since rolled back."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


def check_write_skew_fails(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as first, psycopg.connect(url, autocommit=True) as second:
        first.execute("CREATE TABLE claims (id int PRIMARY KEY)")
        first.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT probe; INSERT INTO claims VALUES (1)")
        assert first.execute("SELECT * FROM claims WHERE id = 1").fetchall() == [(1,)]
        first.execute("ROLLBACK TO probe")
        second.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        assert second.execute("SELECT * FROM claims WHERE id = 2").fetchall() == []
        second.execute("INSERT INTO claims VALUES (1); COMMIT")
        with pytest.raises(psycopg.errors.SerializationFailure):
            first.execute("INSERT INTO claims VALUES (2); COMMIT")


def test_write_skew_fails(cluster: Cluster) -> None:
    check_write_skew_fails(cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_write_skew_fails(url)
