"""Runs a statement behind a lock holder. It needs only a URL, so stock PostgreSQL can be the control."""

import psycopg

from harness.pending_queries import count_finished, receive_outcome
from harness.polling import wait_until
from harness.price_change import SCHEMA

RESET_SQL = f"DROP SCHEMA public CASCADE; CREATE SCHEMA public; {SCHEMA}"
LOCK_WAITERS_SQL = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


def wait_for_lock_wait(url: str, waiter: psycopg.Connection) -> None:
    """Returns once the server at `url` shows a lock wait, or the pending statement of `waiter` has ended."""
    with psycopg.connect(url, autocommit=True) as observer:
        wait_until(
            lambda: count_finished([waiter.pgconn]) or observer.execute(LOCK_WAITERS_SQL).rowcount,
            "a lock wait or the result of the statement",
        )


def run_behind_lock_holder(
    waiter_url: str,
    waiter: psycopg.Connection,
    holder: psycopg.Connection,
    *,
    lock_sql: str,
    statement: str,
    holder_sql: str,
) -> bytes | None:
    """Returns the SQLSTATE or last value of `statement`. The holder commits `holder_sql` once that waits or ends."""
    with holder.transaction():
        holder.execute(lock_sql.encode())
        waiter.pgconn.send_query(statement.encode())
        wait_for_lock_wait(waiter_url, waiter)
        holder.execute(holder_sql.encode())
    return receive_outcome(waiter.pgconn)


def run_behind_lock(url: str, *, setup_sql: str, lock_sql: str, statement: str, holder_sql: str) -> bytes | None:
    """Like `run_behind_lock_holder`, with new connections and a new schema."""
    with psycopg.connect(url, autocommit=True) as waiter, psycopg.connect(url, autocommit=True) as holder:
        holder.execute(f"{RESET_SQL}; {setup_sql}".encode())
        return run_behind_lock_holder(
            url, waiter, holder, lock_sql=lock_sql, statement=statement, holder_sql=holder_sql
        )
