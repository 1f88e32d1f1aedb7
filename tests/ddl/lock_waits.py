"""Waits for a statement that blocks on either of two compute nodes."""

from concurrent.futures import Future

import psycopg

from harness import wait_until


def wait_for_lock_waiter(statement: Future, *urls: str) -> None:
    """Returns once a server of `urls` has a lock request that is not granted, or `statement` has ended."""

    def has_waiter(url: str) -> bool:
        with psycopg.connect(url, autocommit=True) as observer:
            return observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0

    wait_until(lambda: statement.done() or any(map(has_waiter, urls)), "a lock wait or the end of the statement")
