"""DDL must wait only for the transactions that had its table when it started, also if those queue for one row."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster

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
@pytest.mark.xfail(reason="known issue", strict=True)
def test_writers_on_other_node(shared_cluster: Cluster, case):
    add_column_beside_writers(shared_cluster, 1, *case)


@pytest.mark.parametrize("case", CASES)
def test_writers_on_same_node_control(shared_cluster: Cluster, case):
    add_column_beside_writers(shared_cluster, 0, *case)
