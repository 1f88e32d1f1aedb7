"""Escalation must not merge FOR SHARE locks into the range lock of LOCK TABLE, which exempts every running node."""

import contextlib

import psycopg
import pytest

from harness import Cluster

# Over 8,192 rows on each of three page servers.
ROW_COUNT = 40_000


def create_prices(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE prices (id int PRIMARY KEY, amount int)")
    cluster.query(f"INSERT INTO prices SELECT generate_series(1, {ROW_COUNT}), 10")


def count_lockable_rows(cluster: Cluster, takes_table_lock: bool) -> int:
    create_prices(cluster)
    with cluster.connect_postgres(0) as holder, holder.transaction():
        if takes_table_lock:
            holder.execute("LOCK TABLE prices IN SHARE MODE")
        holder.execute("SELECT FROM prices FOR SHARE")
        return len(cluster.query("SELECT id FROM prices WHERE id <= 100 FOR UPDATE SKIP LOCKED", compute_index=1))


def read_locked_amount(cluster: Cluster, takes_table_lock: bool) -> int:
    """Returns the amount of a row that was locked before a savepoint, after another session has tried to change it."""
    create_prices(cluster)
    with cluster.connect_postgres(0) as holder, holder.transaction():
        holder.execute("SELECT FROM prices WHERE id = 1 FOR SHARE")
        holder.execute("SAVEPOINT before_check")
        if takes_table_lock:
            holder.execute("LOCK TABLE prices IN SHARE MODE")
        holder.execute("SELECT FROM prices FOR SHARE")
        holder.execute("ROLLBACK TO before_check")
        with cluster.connect_postgres(1) as writer:
            writer.execute("SET lock_timeout = 1000")
            with contextlib.suppress(psycopg.errors.LockNotAvailable):
                writer.execute("UPDATE prices SET amount = 99 WHERE id = 1")
        return holder.execute("SELECT sum(amount) FROM prices WHERE id < 2").fetchall()[0][0]


@pytest.mark.parametrize(("get_value", "expected"), [(count_lockable_rows, 0), (read_locked_amount, 10)])
def test_share_locks_hold_after_lock_table(cluster: Cluster, get_value, expected: int) -> None:
    assert get_value(cluster, takes_table_lock=True) == expected


@pytest.mark.parametrize(("get_value", "expected"), [(count_lockable_rows, 0), (read_locked_amount, 10)])
def test_share_locks_hold_without_lock_table_control(cluster: Cluster, get_value, expected: int) -> None:
    assert get_value(cluster, takes_table_lock=False) == expected
