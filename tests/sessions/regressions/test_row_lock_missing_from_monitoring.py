"""A session that waits for a row must have a lock in `pg_locks` that is not granted."""

import psycopg

from harness import Cluster
from harness.blocked_statement import wait_for_lock_wait
from harness.pending_queries import receive_outcome

SCHEMA = "CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders VALUES (1)"
BLOCKER_QUERY = """
    SELECT holder.pid FROM pg_locks AS holder JOIN pg_locks AS waiter USING (locktype, transactionid)
    WHERE holder.granted AND NOT waiter.granted
"""
UPDATE = "UPDATE orders SET total = 1 WHERE id = 1"


def test_row_waiter_is_listed(cluster: Cluster) -> None:
    url = cluster.get_postgres_url()
    with psycopg.connect(url, autocommit=True) as holder, psycopg.connect(url, autocommit=True) as waiter:
        holder.execute(SCHEMA)
        with holder.transaction():
            holder.execute(UPDATE)
            waiter.pgconn.send_query(UPDATE.encode())
            wait_for_lock_wait(url, waiter)
            waiting_pids = holder.execute("SELECT pid FROM pg_locks WHERE NOT granted").fetchall()
            blocking_pids = holder.execute(BLOCKER_QUERY).fetchall()
        receive_outcome(waiter.pgconn)
        assert waiting_pids == [(waiter.info.backend_pid,)]
        assert blocking_pids == [(holder.info.backend_pid,)]
