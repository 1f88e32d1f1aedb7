"""Without a log majority a statement fails after `retry_timeout_ms`, or after its `statement_timeout`."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster

RETRY_TIMEOUT_SECONDS = 30
TOLERANCE_SECONDS = 10


def measure_failure_seconds(connection: psycopg.Connection, statement: str) -> float:
    start_time = time.monotonic()
    with pytest.raises(psycopg.errors.SystemError):
        connection.execute(statement)
    return time.monotonic() - start_time


def measure_slowest_failure(cluster: Cluster, session_count: int) -> float:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    connections = [cluster.connect_postgres(0) for _ in range(session_count)]
    with ThreadPoolExecutor(session_count) as executor:
        # This starts one backend for each connection.
        list(executor.map(lambda connection: connection.execute("SELECT pg_sleep(0.5)"), connections))
        cluster.kill_node("log-0", "log-1")
        time.sleep(7)
        futures = []
        for connection in connections:
            futures.append(executor.submit(measure_failure_seconds, connection, "SELECT count(*) FROM orders"))
            time.sleep(0.3)
        return max(future.result() for future in futures)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_concurrent_statements_fail_after_the_retry_timeout(cluster: Cluster):
    assert measure_slowest_failure(cluster, session_count=8) < RETRY_TIMEOUT_SECONDS + TOLERANCE_SECONDS


def test_single_statement_fails_after_the_retry_timeout_control(cluster: Cluster):
    assert measure_slowest_failure(cluster, session_count=1) < RETRY_TIMEOUT_SECONDS + TOLERANCE_SECONDS
