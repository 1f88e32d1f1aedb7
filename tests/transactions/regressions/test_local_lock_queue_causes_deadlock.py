"""A cycle through the order of an advisory lock's queue must reorder that queue, and fail no statement."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from harness import wait_until
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = (
    "other: If a shared advisory request queues behind an exclusive one of the same node, which waits for a holder on "
    "another, a cycle through that queue and a row lock gives 40P01, where PostgreSQL reorders the queue."
)
UPDATE = "UPDATE jobs SET run_count = run_count + 1 WHERE id = 1"
WAIT_QUERY = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND pid = %s"


def check_cycle(holder_url: str, exclusive_url: str, follower_url: str) -> None:
    def start_blocked(url: str, connection: psycopg.Connection, statement: str):
        future = executor.submit(connection.execute, statement)
        with psycopg.connect(url, autocommit=True) as monitor:
            wait_until(lambda: monitor.execute(WAIT_QUERY, [connection.info.backend_pid]).rowcount, statement)
        return future

    with ThreadPoolExecutor(3) as executor, ExitStack() as stack:
        holder, exclusive_waiter, follower = (
            stack.enter_context(psycopg.connect(url, autocommit=True, options="-c statement_timeout=30s"))
            for url in (holder_url, exclusive_url, follower_url)
        )
        holder.execute("DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id int PRIMARY KEY, run_count int)")
        holder.execute("INSERT INTO jobs VALUES (1, 0)")
        holder.execute("BEGIN; SELECT pg_advisory_xact_lock_shared(1)")
        follower.execute(f"BEGIN; {UPDATE}")
        futures = [
            start_blocked(exclusive_url, exclusive_waiter, "SELECT pg_advisory_xact_lock(1)"),
            start_blocked(follower_url, follower, "SELECT pg_advisory_xact_lock_shared(1); COMMIT"),
            executor.submit(holder.execute, f"{UPDATE}; COMMIT"),
        ]
        assert [future.exception() for future in futures] == [None] * 3


def test_all_sessions_on_one_node(shared_cluster) -> None:
    check_cycle(*map(shared_cluster.get_postgres_url, (0, 0, 0)))


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
def test_holder_on_other_node(shared_cluster) -> None:
    check_cycle(*map(shared_cluster.get_postgres_url, (0, 1, 1)))


def test_waiters_on_different_nodes_control(shared_cluster) -> None:
    check_cycle(*map(shared_cluster.get_postgres_url, (0, 1, 0)))


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_cycle(url, url, url)
