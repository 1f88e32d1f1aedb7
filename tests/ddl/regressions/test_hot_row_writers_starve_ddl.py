"""DDL must wait only for the transactions that had its table when it started, also if those queue for one row."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster
from harness.sessions import open_sessions

WRITER_COUNT = 8
# The seconds for which each transaction locks the row, and the `lock_timeout` of the DDL.
CASES = [(0.3, "3500ms"), (0.75, "0")]


def add_column_beside_writers(cluster: Cluster, compute_index: int, lock_seconds: float, lock_timeout: str) -> None:
    stop_event = threading.Event()

    def run_writer() -> None:
        with cluster.connect_postgres(compute_index) as connection:
            while not stop_event.is_set():
                with connection.transaction():
                    connection.execute("SELECT FROM accounts WHERE id = 1 FOR UPDATE")
                    stop_event.wait(lock_seconds)

    with ThreadPoolExecutor(WRITER_COUNT) as executor, cluster.connect_postgres(0) as migration:
        migration.execute("DROP TABLE IF EXISTS accounts; CREATE TABLE accounts (id int PRIMARY KEY)")
        migration.execute("INSERT INTO accounts VALUES (1)")
        writers = [executor.submit(run_writer) for _ in range(WRITER_COUNT)]
        try:
            time.sleep(1.5)
            migration.execute(f"SET lock_timeout = '{lock_timeout}'; SET statement_timeout = '25s'".encode())
            migration.execute("ALTER TABLE accounts ADD COLUMN note text")
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()


@pytest.mark.parametrize("case", CASES)
def test_writers_on_other_node(shared_cluster: Cluster, case):
    add_column_beside_writers(shared_cluster, 1, *case)


@pytest.mark.parametrize("case", CASES)
def test_writers_on_same_node_control(shared_cluster: Cluster, case):
    add_column_beside_writers(shared_cluster, 0, *case)


def test_row_holder_passes_queued_request(shared_cluster: Cluster):
    """The table's holder waits for a row whose holder is queued behind the DDL, so the request must leave the queue."""
    with open_sessions(shared_cluster, 0, 1, 1) as (migration, table_holder, row_holder):
        migration.run_checked("CREATE TABLE orders (); CREATE TABLE counters AS SELECT 1 AS id")
        row_holder.run_checked("BEGIN; SELECT FROM counters FOR UPDATE")
        row_lock = table_holder.start_blocked("BEGIN; TABLE orders; SELECT FROM counters FOR UPDATE; COMMIT")
        change = migration.start_blocked("ALTER TABLE orders ADD note text")
        row_holder.run_checked("TABLE orders; COMMIT")
        assert [row_lock.result().sqlstate, change.result().sqlstate] == [None, None]
