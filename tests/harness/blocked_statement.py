"""Runs a statement behind a lock holder. It needs only a URL, so stock PostgreSQL can be the control."""

import psycopg

from harness.pending_queries import count_finished, receive_outcome
from harness.polling import wait_until
from harness.price_change import SCHEMA

RESET_SQL = f"DROP SCHEMA public CASCADE; CREATE SCHEMA public; {SCHEMA}"
LOCK_WAITERS_SQL = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


def run_behind_lock(url: str, *, setup_sql: str, lock_sql: str, statement: str, holder_sql: str) -> bytes | None:
    """Returns the SQLSTATE or last value of `statement`. The holder commits `holder_sql` once that waits or ends."""
    with psycopg.connect(url, autocommit=True) as waiter, psycopg.connect(url, autocommit=True) as holder:
        holder.execute(f"{RESET_SQL}; {setup_sql}".encode())
        with holder.transaction(), psycopg.connect(url, autocommit=True) as observer:
            holder.execute(lock_sql.encode())
            waiter.pgconn.send_query(statement.encode())
            wait_until(
                lambda: count_finished([waiter.pgconn]) or observer.execute(LOCK_WAITERS_SQL).rowcount,
                f"a lock wait or the result of {statement!r}",
            )
            holder.execute(holder_sql.encode())
        return receive_outcome(waiter.pgconn)
