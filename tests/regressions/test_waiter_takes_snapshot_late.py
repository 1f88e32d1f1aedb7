"""A DELETE by key that was seen to wait must skip a row that the holder deletes, however soon the holder commits."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from regressions.test_escalated_wait_hits_new_row import STATEMENTS, replace_awaited_row


@pytest.mark.xfail(reason="known issue", strict=True)
def test_waiter_that_resumes_after_the_commit_skips_the_new_row(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.session_timeout_ms": 30_000})
    cluster.query("CREATE TABLE seats (id int PRIMARY KEY, owner text); INSERT INTO seats VALUES (1, 'old')")
    with (
        cluster.connect_postgres(0) as holder,
        cluster.connect_postgres(1) as waiter,
        cluster.connect_postgres(1) as monitor,
        ThreadPoolExecutor(1) as executor,
    ):
        holder.execute("BEGIN; UPDATE seats SET owner = 'holder'")
        result = executor.submit(waiter.execute, "DELETE FROM seats WHERE id = 1")
        sql = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        wait_until(lambda: monitor.execute(sql).rowcount, "the lock wait", 20)
        cluster.pause_node("compute-1")
        time.sleep(0.2)
        holder.execute("DELETE FROM seats WHERE id = 1; INSERT INTO seats VALUES (1, 'new'); COMMIT")
        cluster.resume_node("compute-1")
        assert result.result().rowcount == 0


@pytest.mark.xfail(reason="known issue", strict=False)
@pytest.mark.parametrize("row_count", [4_000, 40_000])
@pytest.mark.parametrize("statement", STATEMENTS, ids=["delete", "update"])
def test_waiter_skips_the_new_row_of_a_prompt_commit(cluster: Cluster, row_count: int, statement: str) -> None:
    assert replace_awaited_row(cluster, row_count, statement, pause_seconds=0) == (0, [("new",)])
