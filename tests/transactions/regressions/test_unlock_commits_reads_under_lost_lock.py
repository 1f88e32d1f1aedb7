"""A transaction that has read under a lost advisory lock must get an error, also if it unlocks before its COMMIT."""

import time

from harness import Cluster, wait_until
from harness.sessions import open_sessions

SCHEMA = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 0)"
TRANSFER = "SELECT pg_advisory_xact_lock(1); UPDATE accounts SET balance = 100 - balance"
UNLOCK = "SELECT pg_advisory_unlock(1)"


def check_audit(cluster: Cluster, ending: list[str]) -> None:
    """All sessions use `accounts` only under advisory lock 1, and the balances always add up to 100."""
    with open_sessions(cluster, 0, 1) as (writer, auditor):
        writer.run_checked(SCHEMA)
        # A node that is fenced just after DDL counts that as a missed change, and fails every open transaction.
        time.sleep(2)
        auditor.run_checked("SELECT pg_advisory_lock(1)")
        auditor.run_checked("BEGIN")
        first_balance = auditor.run("SELECT balance FROM accounts WHERE id = 1")
        cluster.pause_node("compute-1")
        try:
            writer.run_checked(TRANSFER)
        finally:
            cluster.resume_node("compute-1")
        wait_until(lambda: cluster.query("SELECT 1", compute_index=1), "the resumed compute node")
        second_balance = auditor.run("SELECT balance FROM accounts WHERE id = 2")
        replies = [first_balance, second_balance, *map(auditor.run, ending)]
        assert "40001" in replies or int(first_balance) + int(second_balance) == 100, replies


def test_unlock_before_commit_reports_lost_lock(cluster: Cluster) -> None:
    check_audit(cluster, [UNLOCK, "COMMIT"])


def test_unlock_of_all_reports_lost_lock(cluster: Cluster) -> None:
    check_audit(cluster, ["SELECT pg_advisory_unlock_all()", "COMMIT"])
