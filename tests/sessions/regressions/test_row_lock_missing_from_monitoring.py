"""A session that waits for a row must have a lock in `pg_locks` that is not granted."""

import psycopg
import pytest

from harness import Cluster
from harness.blocked_statement import wait_for_lock_wait
from harness.pending_queries import receive_outcome

XFAIL_REASON = (
    "other: A session that waits for a row has no ungranted lock in `pg_locks`, so the usual queries for blocked "
    "sessions miss it; `pg_stat_activity` and `pg_blocking_pids` show the wait."
)
SCHEMA = "CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders VALUES (1)"
UPDATE = "UPDATE orders SET total = 1 WHERE id = 1"


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
def test_row_waiter_is_listed(cluster: Cluster) -> None:
    url = cluster.get_postgres_url()
    with psycopg.connect(url, autocommit=True) as holder, psycopg.connect(url, autocommit=True) as waiter:
        holder.execute(SCHEMA)
        with holder.transaction():
            holder.execute(UPDATE)
            waiter.pgconn.send_query(UPDATE.encode())
            wait_for_lock_wait(url, waiter)
            waiting_pids = holder.execute("SELECT pid FROM pg_locks WHERE NOT granted").fetchall()
        receive_outcome(waiter.pgconn)
        assert waiting_pids == [(waiter.info.backend_pid,)]
