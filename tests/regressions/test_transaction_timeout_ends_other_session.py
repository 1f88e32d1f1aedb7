"""The `transaction_timeout` of one session must not end another session that shares its pool."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

CLIENT_COUNT = 4
DURATION_SECONDS = 20


def list_reader_errors(url: str) -> list[str]:
    """Returns the errors of the clients that set no timeout and run only `SELECT 1`."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE events (id bigserial PRIMARY KEY)")
    end_time = time.monotonic() + DURATION_SECONDS

    def run_writer() -> None:
        while time.monotonic() < end_time:
            with psycopg.connect(url, autocommit=True) as connection:
                try:
                    connection.execute("SET transaction_timeout = 50")
                    while time.monotonic() < end_time:
                        delay_seconds = random.uniform(0.040, 0.051)
                        connection.execute(
                            f"BEGIN; SELECT pg_sleep({delay_seconds}); INSERT INTO events DEFAULT VALUES; COMMIT"
                        )
                except psycopg.Error:
                    pass

    def run_reader() -> list[str]:
        errors = []
        while time.monotonic() < end_time:
            with psycopg.connect(url, autocommit=True) as connection:
                try:
                    while time.monotonic() < end_time:
                        connection.execute("SELECT 1")
                        time.sleep(0.001)
                except psycopg.Error as error:
                    errors.append(f"{error.sqlstate}: {error}")
        return errors

    with ThreadPoolExecutor(2 * CLIENT_COUNT) as executor:
        writers = [executor.submit(run_writer) for _ in range(CLIENT_COUNT)]
        readers = [executor.submit(run_reader) for _ in range(CLIENT_COUNT)]
        for writer in writers:
            writer.result()
        return [error for reader in readers for error in reader.result()]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_transaction_timeout_ends_no_other_session(start_cluster):
    errors = list_reader_errors(start_cluster(computes=1).get_postgres_url())
    assert not errors, f"{len(errors)} readers failed, the first with {errors[0]}"


def test_transaction_timeout_ends_no_other_session_control():
    with run_stock_postgres() as url:
        assert not list_reader_errors(url)
