"""DDL must wait only for the transactions that had its table when it started, on whichever node they run."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

READER_COUNT = 4
# The duration of each transaction in seconds, and the `lock_timeout` of the DDL.
CASES = [(2, "3s"), (6, "0")]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(computes=2)


def add_column_beside_readers(ddl_url: str, reader_url: str, duration_seconds: int, lock_timeout: str) -> str | None:
    """Returns the SQLSTATE of ALTER TABLE, if it fails."""
    stop_event = threading.Event()

    def run_reader(index: int) -> None:
        with psycopg.connect(reader_url, autocommit=True) as connection:
            stop_event.wait(index * duration_seconds / READER_COUNT)
            while not stop_event.is_set():
                with connection.transaction():
                    connection.execute("SELECT count(*) FROM orders")
                    stop_event.wait(duration_seconds)

    with ThreadPoolExecutor(READER_COUNT) as executor, psycopg.connect(ddl_url, autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS orders; CREATE TABLE orders (id int PRIMARY KEY)")
        readers = [executor.submit(run_reader, index) for index in range(READER_COUNT)]
        sqlstate = None
        try:
            time.sleep(duration_seconds)
            connection.execute(f"SET lock_timeout = '{lock_timeout}'; SET statement_timeout = '40s'")
            connection.execute("ALTER TABLE orders ADD COLUMN note text")
        except psycopg.Error as error:
            sqlstate = error.sqlstate
        finally:
            stop_event.set()
        for reader in readers:
            reader.result()
        return sqlstate


@pytest.mark.parametrize("case", CASES)
def test_readers_on_other_node(cluster, case):
    assert add_column_beside_readers(cluster.get_postgres_url(0), cluster.get_postgres_url(1), *case) is None


@pytest.mark.parametrize("case", CASES)
def test_readers_on_same_node_control(cluster, case):
    assert add_column_beside_readers(cluster.get_postgres_url(0), cluster.get_postgres_url(0), *case) is None


@pytest.mark.parametrize("case", CASES)
def test_stock_postgres_control(case):
    with run_stock_postgres() as url:
        assert add_column_beside_readers(url, url, *case) is None
