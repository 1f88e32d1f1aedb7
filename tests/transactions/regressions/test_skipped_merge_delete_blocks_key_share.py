"""A row that fails the condition of a MERGE's DELETE after a wait must remain available to FOR KEY SHARE."""

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.blocked_statement import LOCK_WAITERS_SQL
from harness.pending_queries import receive_outcome
from harness.stock_postgres import run_stock_postgres

MERGE_SQL = b"""MERGE INTO items USING (VALUES (1)) AS source (id) ON items.id = source.id
    WHEN MATCHED AND quantity = 0 THEN DELETE"""


def check_key_share_is_granted(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as waiter, psycopg.connect(url, autocommit=True) as holder:
        holder.execute("CREATE TABLE items (id int PRIMARY KEY, quantity int); INSERT INTO items VALUES (1, 0)")
        waiter.execute("BEGIN; INSERT INTO items VALUES (2, 0)")
        with holder.transaction(), psycopg.connect(url, autocommit=True) as observer:
            holder.execute("UPDATE items SET quantity = 1 WHERE id = 1")
            waiter.pgconn.send_query(MERGE_SQL)
            waiter_sql = f"{LOCK_WAITERS_SQL} AND pid = {waiter.info.backend_pid}".encode()
            wait_until(lambda: observer.execute(waiter_sql).rowcount, "the lock wait of MERGE")
        assert receive_outcome(waiter.pgconn) is None
        assert holder.execute("SELECT quantity FROM items WHERE id = 1 FOR KEY SHARE NOWAIT").fetchall() == [(1,)]


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.LockNotAvailable,
    reason="other: If the DELETE of a MERGE waits for a row that then fails its condition, the row's lock blocks FOR "
    "KEY SHARE, unlike in PostgreSQL.",
)
def test_key_share_is_granted(cluster: Cluster) -> None:
    check_key_share_is_granted(cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_key_share_is_granted(url)
