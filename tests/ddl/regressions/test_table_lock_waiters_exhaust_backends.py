"""Statements that wait for one of PostgreSQL's own locks must leave a backend for an unrelated statement."""

from contextlib import ExitStack

import pytest

from harness import wait_until
from harness.pending_queries import receive_outcome, send_queries

MAX_BACKENDS = 10


@pytest.mark.xfail(
    strict=True,
    reason="hang: The waiters of a table lock or an advisory lock can take all of a node's `max_backends`, "
    "and other statements then time out in the queue.",
)
@pytest.mark.parametrize(
    ("holder_sql", "waiter_sql"),
    [("LOCK orders", b"TABLE orders"), ("SELECT pg_advisory_xact_lock(1)", b"SELECT pg_advisory_xact_lock(1)")],
    ids=["table", "advisory"],
)
def test_query_beside_waiters(start_cluster, holder_sql: str, waiter_sql: bytes) -> None:
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    cluster.query("CREATE TABLE orders (id int)")
    with ExitStack() as stack, cluster.connect_postgres() as reader, cluster.connect_postgres() as holder:
        reader.execute("SET statement_timeout = '5s'")
        holder.execute(f"BEGIN; {holder_sql}")
        send_queries(stack, cluster, waiter_sql, 2 * MAX_BACKENDS)
        wait_until(lambda: cluster.get_metrics("compute-0")["waterline_compute_pooled_backends"] == MAX_BACKENDS)
        reader.pgconn.send_query(b"SELECT 1")
        assert receive_outcome(reader.pgconn) == b"1"
