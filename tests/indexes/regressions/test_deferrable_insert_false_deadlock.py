"""Single INSERTs and DELETEs of one row cannot deadlock in PostgreSQL, also with a deferrable unique constraint."""

import time
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import psycopg

from harness import Cluster

DURATION_SECONDS = 20


def count_deadlocks(cluster: Cluster, constraint: str) -> int:
    table = f"slides_{uuid4().hex}"

    def repeat_statements(compute_index: int) -> int:
        deadlock_count, deadline = 0, time.monotonic() + DURATION_SECONDS
        with cluster.connect_postgres(compute_index) as connection:
            while time.monotonic() < deadline:
                try:
                    connection.execute(f"DELETE FROM {table} WHERE id = 1".encode())
                    connection.execute(f"INSERT INTO {table} VALUES (1, 1)".encode())
                except psycopg.errors.UniqueViolation:
                    pass
                except psycopg.errors.DeadlockDetected:
                    deadlock_count += 1
        return deadlock_count

    cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, position int {constraint})")
    with ThreadPoolExecutor(6) as executor:
        return sum(executor.map(repeat_statements, [0, 1] * 3))


def test_deferrable_constraint_causes_no_deadlock(shared_cluster: Cluster) -> None:
    assert count_deadlocks(shared_cluster, "UNIQUE DEFERRABLE") == 0


def test_immediate_constraint_causes_no_deadlock_control(shared_cluster: Cluster) -> None:
    assert count_deadlocks(shared_cluster, "UNIQUE") == 0
