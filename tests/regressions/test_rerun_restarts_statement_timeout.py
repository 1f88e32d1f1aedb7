"""`statement_timeout` must bound a statement that the gateway runs again after a conflict."""

import threading
import time
from contextlib import suppress

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

TIMEOUT_SECONDS = 3
SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0);
    CREATE FUNCTION settle(seconds float8) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE deadline timestamptz := clock_timestamp() + seconds * interval '1 s';
        BEGIN
            WHILE clock_timestamp() < deadline LOOP END LOOP;
            UPDATE accounts SET balance = abs(balance) + 1 WHERE id = 1;
        END $$"""


def measure_statement_seconds(url: str, other_url: str) -> float:
    """The statement computes for 2.4 s, and then waits for a row that another transaction updates until 2.6 s."""
    with psycopg.connect(url, autocommit=True) as client, psycopg.connect(other_url) as other:
        client.execute(SCHEMA)
        client.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        for _ in range(3):
            client.execute("SELECT settle(0)")
        other.execute("UPDATE accounts SET balance = balance + 5 WHERE id = 1")
        timer = threading.Timer(2.6, other.commit)
        timer.start()
        start_time = time.monotonic()
        with suppress(psycopg.errors.QueryCanceled):
            client.execute("SELECT settle(2.4)")
        timer.join()
        return time.monotonic() - start_time


@pytest.mark.xfail(reason="known issue", strict=True)
def test_statement_ends_by_its_timeout(cluster):
    assert measure_statement_seconds(cluster.get_postgres_url(0), cluster.get_postgres_url(1)) < TIMEOUT_SECONDS + 0.7


def test_statement_ends_by_its_timeout_control():
    with run_stock_postgres() as url:
        assert measure_statement_seconds(url, url) < TIMEOUT_SECONDS + 0.7
