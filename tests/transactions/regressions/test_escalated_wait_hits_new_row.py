"""A writer that waits behind an escalated lock must skip a row that the holder deletes, even if its key is reused."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until

STATEMENTS = ["DELETE FROM seats WHERE id = 1", "UPDATE seats SET owner = 'waiter' WHERE id = 1"]


def replace_awaited_row(cluster: Cluster, row_count: int, statement: str, pause_seconds: int = 3) -> tuple[int, list]:
    """Returns the number of rows that the waiting `statement` changed, and the final row of its key."""
    cluster.query("CREATE TABLE seats (id int PRIMARY KEY, owner text, price int)")
    cluster.query(f"INSERT INTO seats SELECT generate_series(1, {row_count}), 'old', 10")
    with (
        cluster.connect_postgres(0) as holder,
        cluster.connect_postgres(1) as waiter,
        ThreadPoolExecutor(1) as executor,
    ):
        holder.execute("BEGIN; UPDATE seats SET price = 11")
        result = executor.submit(waiter.execute, statement)
        sql = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        with cluster.connect_postgres(1) as monitor:
            wait_until(lambda: monitor.execute(sql).rowcount, "the lock wait", 20)
        delete, insert = "DELETE FROM seats WHERE id = 1", "INSERT INTO seats VALUES (1, 'new', 20); COMMIT"
        if pause_seconds:
            holder.execute(delete)
            # test_waiter_takes_snapshot_late.py runs this without the pause.
            time.sleep(pause_seconds)
        holder.execute(insert if pause_seconds else f"{delete}; {insert}")
        return result.result().rowcount, cluster.query("SELECT owner FROM seats WHERE id = 1")


@pytest.mark.parametrize("statement", STATEMENTS, ids=["delete", "update"])
def test_waiter_skips_replaced_row_after_escalation(cluster: Cluster, statement: str) -> None:
    assert replace_awaited_row(cluster, 40_000, statement) == (0, [("new",)])


@pytest.mark.parametrize("statement", STATEMENTS, ids=["delete", "update"])
def test_waiter_skips_replaced_row_control(cluster: Cluster, statement: str) -> None:
    assert replace_awaited_row(cluster, 4_000, statement) == (0, [("new",)])
