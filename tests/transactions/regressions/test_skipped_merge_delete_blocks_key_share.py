"""A row that fails the condition of a MERGE's DELETE after a wait must remain available to FOR KEY SHARE."""

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.blocked_statement import LOCK_WAITERS_SQL
from harness.pending_queries import receive_outcome
from harness.sessions import get_summary, open_sessions
from harness.stock_postgres import run_stock_postgres

MERGE_SQL = """MERGE INTO items USING (VALUES {}) AS source (id) ON items.id = source.id
    WHEN MATCHED AND quantity = 0 THEN DELETE"""


def check_key_share_is_granted(url: str, source: str) -> None:
    with psycopg.connect(url, autocommit=True) as waiter, psycopg.connect(url, autocommit=True) as holder:
        holder.execute("CREATE TABLE items (id int PRIMARY KEY, quantity int)")
        holder.execute("INSERT INTO items VALUES (1, 0), (3, 0), (4, 0)")
        waiter.execute("BEGIN; INSERT INTO items VALUES (2, 0)")
        with holder.transaction(), psycopg.connect(url, autocommit=True) as observer:
            holder.execute("UPDATE items SET quantity = 1 WHERE id = 1")
            waiter.pgconn.send_query(MERGE_SQL.format(source).encode())
            waiter_sql = f"{LOCK_WAITERS_SQL} AND pid = {waiter.info.backend_pid}".encode()
            wait_until(lambda: observer.execute(waiter_sql).rowcount, "the lock wait of MERGE")
        assert receive_outcome(waiter.pgconn) is None
        assert holder.execute("SELECT quantity FROM items WHERE id = 1 FOR KEY SHARE NOWAIT").fetchall() == [(1,)]


@pytest.mark.parametrize("source", ["(1)", "(1), (3), (4)"], ids=["one_row", "batch"])
def test_key_share_is_granted(cluster: Cluster, source: str) -> None:
    check_key_share_is_granted(cluster.get_postgres_url(), source)


def test_row_that_changed_before_its_batch(cluster: Cluster) -> None:
    """The statement waits for row 1, and meanwhile row 30 stops satisfying its condition."""
    with open_sessions(cluster, 0, 0) as (holder, waiter):
        holder.run_checked("CREATE TABLE items (id int PRIMARY KEY, quantity int)")
        holder.run_checked("INSERT INTO items SELECT generate_series(1, 40), 0")
        holder.run_checked("BEGIN; UPDATE items SET quantity = 1 WHERE id IN (1, 30)")
        waiter.run_checked("BEGIN")
        merge = waiter.start_blocked(MERGE_SQL.format(", ".join(f"({number})" for number in range(1, 41))))
        holder.run_checked("COMMIT")
        assert get_summary(merge) == "MERGE 38"
        assert holder.run("SELECT quantity FROM items WHERE id = 30 FOR KEY SHARE NOWAIT") == "1"


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_key_share_is_granted(url, "(1), (3), (4)")
