"""A query that reads under a lost advisory lock and also releases it must fail, at each isolation level."""

import time

import pytest

from harness import Cluster, wait_until
from harness.sessions import open_sessions

XFAIL_REASON = (
    "wrong answer: In REPEATABLE READ, a transaction whose only query reads under a lost advisory lock and also "
    "releases that lock commits without an error."
)
SCHEMA = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 0)"
AUDIT = "WITH audit AS (SELECT sum(balance) AS total FROM accounts) SELECT total FROM audit WHERE pg_advisory_unlock(1)"


def check_audit(cluster: Cluster, isolation_level: str) -> None:
    """The balances add up to 100 whenever advisory lock 1 changes its holder."""
    with open_sessions(cluster, 0, 1) as (writer, auditor):
        writer.run_checked(SCHEMA)
        # A node that is fenced just after DDL counts that as a missed change, and fails every open transaction.
        time.sleep(2)
        auditor.run_checked("SELECT pg_advisory_lock(1)")
        cluster.pause_node("compute-1")
        try:
            writer.run_checked("SELECT pg_advisory_lock(1)")
            writer.run_checked("UPDATE accounts SET balance = 0 WHERE id = 1")
        finally:
            cluster.resume_node("compute-1")
        wait_until(lambda: cluster.query("SELECT 1", compute_index=1), "the resumed compute node")
        auditor.run_checked(f"BEGIN ISOLATION LEVEL {isolation_level}")
        replies = [auditor.run(AUDIT), auditor.run("COMMIT")]
        assert "40001" in replies or replies[0] == "100", replies


@pytest.mark.xfail(strict=False, reason=XFAIL_REASON)
def test_repeatable_read_reports_lost_lock(cluster: Cluster) -> None:
    check_audit(cluster, "REPEATABLE READ")


def test_read_committed_control(cluster: Cluster) -> None:
    check_audit(cluster, "READ COMMITTED")
