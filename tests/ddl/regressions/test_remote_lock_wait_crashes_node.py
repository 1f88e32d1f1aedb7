"""DDL that ends while it waits for a lock on another compute node must not crash that node."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import Cluster
from harness.oracle import run_statement

ROUND_COUNT = 4
TABLE_COUNT = 16


def interrupt_lock_waits(cluster: Cluster, interruption: str, reader_compute_index: int) -> None:
    """Each ALTER TABLE runs on compute-0, and waits for a reader. A transaction of compute-1 must outlast it."""
    tables = [f"orders_{index}" for index in range(TABLE_COUNT)]
    cluster.query(";".join(f"CREATE TABLE {table} (id int)" for table in tables))
    for round_index in range(ROUND_COUNT):
        with ThreadPoolExecutor(TABLE_COUNT) as executor, ExitStack() as stack:
            compute_indexes = [1, reader_compute_index] + [0] * TABLE_COUNT
            bystander, reader, *migrations = connections = [cluster.connect_postgres(each) for each in compute_indexes]
            for connection in connections:
                stack.callback(connection.close)
            bystander.execute("BEGIN; SELECT 1")
            reader.execute(f"BEGIN; SELECT FROM {', '.join(tables)}".encode())
            for table, migration in zip(tables, migrations, strict=True):
                executor.submit(run_statement, migration, f"ALTER TABLE {table} ADD COLUMN note text")
            time.sleep(2)
            if interruption == "kill":
                cluster.kill_node("compute-0")
                cluster.restart_node("compute-0")
            elif interruption == "terminate":
                for migration in migrations:
                    cluster.query(f"SELECT pg_terminate_backend({migration.info.backend_pid})")
            else:
                for migration in migrations:
                    migration.cancel_safe()
            time.sleep(1.5)
            crashes = [line for line in cluster.read_log("compute-1").splitlines() if "terminated by signal" in line]
            assert not crashes, f"round {round_index}"
            bystander.execute("COMMIT")


@pytest.mark.parametrize("interruption", ["cancel", "terminate", "kill"])
def test_node_survives_interrupted_remote_wait(cluster: Cluster, interruption: str):
    interrupt_lock_waits(cluster, interruption, reader_compute_index=1)


def test_node_survives_interrupted_local_wait_control(cluster: Cluster):
    interrupt_lock_waits(cluster, "terminate", reader_compute_index=0)
