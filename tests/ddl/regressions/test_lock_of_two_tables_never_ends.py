"""A statement that locks two tables in the order of their writers must get its locks, or fail at `lock_timeout`."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

WRITER_COUNT = 8
THINK_TIME_SECONDS = 0.02


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(computes=2)


def run_beside_writers(cluster, statement: str, creation_order: list[str], writer_index: int) -> str | None:
    """Returns the SQLSTATE of `statement`, if it fails. Each writer changes `orders` and then `customers`."""
    cluster.query("DROP TABLE IF EXISTS orders, customers")
    for table_name in creation_order:
        cluster.query(f"CREATE TABLE {table_name} (id int PRIMARY KEY, total int)")
        cluster.query(f"INSERT INTO {table_name} SELECT generate_series(0, {WRITER_COUNT}), 0")
    stop_event = threading.Event()

    def run_writer(row_id: int) -> None:
        with cluster.connect_postgres(writer_index) as connection:
            time.sleep(row_id * THINK_TIME_SECONDS / WRITER_COUNT)
            while not stop_event.is_set():
                with connection.transaction():
                    connection.execute("UPDATE orders SET total = total + 1 WHERE id = %s", [row_id])
                    time.sleep(THINK_TIME_SECONDS)
                    connection.execute("UPDATE customers SET total = total + 1 WHERE id = %s", [row_id])

    with ThreadPoolExecutor(WRITER_COUNT) as executor, cluster.connect_postgres(0) as connection:
        writers = [executor.submit(run_writer, row_id) for row_id in range(WRITER_COUNT)]
        sqlstate = None
        try:
            time.sleep(2)
            connection.execute("SET lock_timeout = '2s'; SET statement_timeout = '15s'")
            with connection.transaction():
                connection.execute(statement)
        except psycopg.Error as error:
            sqlstate = error.sqlstate
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
        return sqlstate


@pytest.mark.parametrize("statement", ["LOCK TABLE orders, customers", "TRUNCATE orders, customers"])
def test_statement_locks_newer_table_first(cluster, statement):
    assert run_beside_writers(cluster, statement, ["customers", "orders"], writer_index=1) is None


def test_statement_locks_older_table_first_control(cluster):
    assert run_beside_writers(cluster, "LOCK TABLE orders, customers", ["orders", "customers"], writer_index=1) is None


def test_writers_on_same_node_control(cluster):
    assert run_beside_writers(cluster, "LOCK TABLE orders, customers", ["customers", "orders"], writer_index=0) is None


def test_statement_reaches_the_tables_through_a_view(cluster):
    statement = "CREATE TEMPORARY VIEW sales AS SELECT FROM orders, customers; LOCK TABLE sales; DROP VIEW sales"
    assert run_beside_writers(cluster, statement, ["customers", "orders"], writer_index=1) is None
