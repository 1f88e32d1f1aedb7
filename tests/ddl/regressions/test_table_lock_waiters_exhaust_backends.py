"""Statements that wait for one of PostgreSQL's own locks must leave a backend for an unrelated statement."""

from contextlib import ExitStack

import pytest

from harness import wait_until
from harness.pending_queries import receive_outcome, send_queries

MAX_BACKENDS = 10
BLOCKED_BACKEND_LIMIT = MAX_BACKENDS * 3 // 4


@pytest.mark.parametrize(
    ("holder_sql", "waiter_sql"),
    [("LOCK orders", b"TABLE orders"), ("SELECT pg_advisory_xact_lock(1)", b"SELECT pg_advisory_xact_lock(1)")],
    ids=["table", "advisory"],
)
def test_query_beside_waiters(start_cluster, holder_sql: str, waiter_sql: bytes) -> None:
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    cluster.query("CREATE TABLE orders (id int)")
    with ExitStack() as stack, cluster.connect_postgres() as reader, cluster.connect_postgres() as holder:
        holder.execute(f"BEGIN; {holder_sql}")
        waiters = send_queries(stack, cluster, waiter_sql, 2 * MAX_BACKENDS)
        wait_until(lambda: cluster.get_metrics("compute-0")["waterline_compute_pooled_backends"] == MAX_BACKENDS)
        reader.pgconn.send_query(b"SELECT 1")
        assert receive_outcome(reader.pgconn) == b"1"
        holder.execute("COMMIT")
        outcomes = list(map(receive_outcome, waiters))
    assert set(outcomes) <= {b"40001", None, b""}
    assert outcomes.count(b"40001") <= len(waiters) - BLOCKED_BACKEND_LIMIT


def test_waiters_that_leave_a_backend_are_not_evicted(start_cluster) -> None:
    cluster = start_cluster({"settings.max_backends": 2 * MAX_BACKENDS}, computes=1)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    waiter_count = 2 * BLOCKED_BACKEND_LIMIT + 2
    with ExitStack() as stack, cluster.connect_postgres() as holder:
        holder.execute("BEGIN; LOCK orders")
        waiters = send_queries(stack, cluster, b"TABLE orders", waiter_count)
        holder.execute("SELECT pg_sleep(4); COMMIT")
        assert list(map(receive_outcome, waiters)) == [b"1"] * waiter_count


def test_queue_that_advances_is_not_evicted(start_cluster) -> None:
    """Each waiter is older than 3 s by the time that it is the first, although no lock is held for that long."""
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 0}, computes=1)
    waiter_count = 2 * MAX_BACKENDS
    with ExitStack() as stack:
        sql = b"SELECT pg_advisory_xact_lock(1); SELECT 1 FROM pg_sleep(0.5)"
        waiters = send_queries(stack, cluster, sql, waiter_count)
        assert list(map(receive_outcome, waiters)) == [b"1"] * waiter_count
