"""A statement that was seen to wait must skip a row that the holder deletes, however soon the holder commits."""

import time

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions
from transactions.regressions.test_escalated_wait_hits_new_row import STATEMENTS, replace_awaited_row

SCHEMA = """
    CREATE TABLE seats (id int PRIMARY KEY, owner text, price int); INSERT INTO seats VALUES (1, 'old', 10), (2, '', 0);
    CREATE TABLE events (id int PRIMARY KEY);
    CREATE FUNCTION delete_seat(first_sql text) RETURNS bool LANGUAGE plpgsql AS $$
        BEGIN EXECUTE first_sql; DELETE FROM seats WHERE id = 1; RETURN FOUND; END $$"""
WAITERS = {
    "DELETE FROM seats WHERE id = 1": "DELETE 0",
    "DELETE FROM seats WHERE id = 1 AND price > 0": "DELETE 0",
    "UPDATE seats SET owner = 'waiter' WHERE id = 1": "UPDATE 0",
    "UPDATE seats SET price = price + 1 WHERE id = 1": "UPDATE 0",
    "SELECT owner FROM seats WHERE id = 1 FOR UPDATE": "SELECT 0",
    "SELECT delete_seat('SELECT owner FROM seats WHERE id = 1')": "f",
    "SELECT delete_seat('SELECT owner FROM seats WHERE id = 3')": "f",
    "SELECT delete_seat('INSERT INTO events VALUES (1)')": "f",
    "SELECT delete_seat('UPDATE seats SET price = price + 1 WHERE id = 2')": "f",
}


@pytest.fixture(scope="module")
def pausable_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.session_timeout_ms": 30_000})


@pytest.mark.parametrize("setup_sql", ["SELECT * FROM seats WHERE id IN (1, 2)", "BEGIN"], ids=["cached", "block"])
@pytest.mark.parametrize("statement", WAITERS)
def test_waiter_that_resumes_after_the_commit_skips_the_new_row(
    pausable_cluster: Cluster, statement: str, setup_sql: str
) -> None:
    with open_sessions(pausable_cluster, 0, 1) as (holder, waiter):
        holder.run_checked(SCHEMA)
        holder.run_checked("BEGIN; UPDATE seats SET owner = 'holder' WHERE id = 1")
        waiter.run_checked(setup_sql)
        future = waiter.start_blocked(statement)
        pausable_cluster.pause_node("compute-1")
        time.sleep(0.2)
        holder.run_checked("DELETE FROM seats WHERE id = 1; INSERT INTO seats VALUES (1, 'new', 20); COMMIT")
        pausable_cluster.resume_node("compute-1")
        assert get_summary(future) == WAITERS[statement]
        waiter.run_checked("COMMIT")
        assert holder.run("SELECT * FROM seats WHERE id = 1") == "1,new,20"


@pytest.mark.parametrize("row_count", [4_000, 40_000])
@pytest.mark.parametrize("statement", STATEMENTS, ids=["delete", "update"])
def test_waiter_skips_the_new_row_of_a_prompt_commit(cluster: Cluster, row_count: int, statement: str) -> None:
    assert replace_awaited_row(cluster, row_count, statement, pause_seconds=0) == (0, [("new",)])
