"""A statement that was seen to wait must not see a row that the holder inserts, also if the holder deletes nothing."""

import time

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

ROUND_COUNT = 5
WAITERS = {
    "DELETE FROM users WHERE email = 'a'": ("DELETE 0", "1,old,1 9,a,0"),
    """MERGE INTO users USING (VALUES (1), (9)) source (key) ON id = key
       WHEN MATCHED THEN UPDATE SET credit = 4""": ("MERGE 1", "1,old,4 9,a,0"),
    "SELECT delete_user('a')": ("1", "9,a,0"),
}


def collect_outcomes(cluster: Cluster, statement: str, is_speculation_enabled: bool) -> set[tuple[str, str]]:
    outcomes = set()
    with open_sessions(cluster, 0, 1) as (holder, waiter):
        holder.run_checked("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credit int)")
        holder.run_checked(
            """CREATE FUNCTION delete_user(address text, OUT user_id int) LANGUAGE plpgsql AS $$ BEGIN
               SELECT id INTO user_id FROM users WHERE email = address; DELETE FROM users WHERE id = user_id; END $$"""
        )
        if not is_speculation_enabled:
            waiter.run_checked("SET waterline.enable_speculation = off")
        time.sleep(1.5)
        # A statement does not use the row cache in every execution.
        for _ in range(ROUND_COUNT):
            holder.run_checked("DELETE FROM users; INSERT INTO users VALUES (1, 'a', 0)")
            for condition in ("id = 1", "id = 9", "email = 'a'"):
                waiter.run_checked(f"SELECT * FROM users WHERE {condition}")
            holder.run_checked("BEGIN; UPDATE users SET credit = 1 WHERE id = 1")
            future = waiter.start_blocked(statement)
            holder.run_checked("UPDATE users SET email = 'old' WHERE id = 1; INSERT INTO users VALUES (9, 'a', 0)")
            holder.run_checked("COMMIT")
            outcomes.add((get_summary(future), holder.run("SELECT * FROM users")))
    return outcomes


@pytest.mark.parametrize("statement", WAITERS, ids=["delete", "merge", "function"])
def test_waiter_skips_the_new_row(shared_cluster: Cluster, statement: str) -> None:
    assert collect_outcomes(shared_cluster, statement, is_speculation_enabled=True) == {WAITERS[statement]}


@pytest.mark.parametrize("statement", WAITERS, ids=["delete", "merge", "function"])
def test_waiter_skips_the_new_row_control(shared_cluster: Cluster, statement: str) -> None:
    assert collect_outcomes(shared_cluster, statement, is_speculation_enabled=False) == {WAITERS[statement]}
