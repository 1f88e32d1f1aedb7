"""A query that reads under a lost advisory lock and also releases it must fail, at each isolation level."""

import time

import pytest

from harness import Cluster, wait_until
from harness.sessions import open_sessions

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 0);
CREATE FUNCTION get_total() RETURNS bigint STABLE LANGUAGE plpgsql AS $$
BEGIN RETURN (SELECT sum(balance) FROM accounts); END $$"""
# The first reads before its release, and the others after it, under the snapshot that precedes it.
AUDITS = [
    "WITH audit AS (SELECT sum(balance) FROM accounts) SELECT * FROM audit WHERE pg_advisory_unlock({key})",
    "SELECT sum(balance) FROM accounts WHERE (SELECT pg_advisory_unlock({key}))",
    "SELECT CASE WHEN pg_advisory_unlock({key}) THEN get_total() END",
]
RELEASE = "SELECT pg_advisory_unlock({key})"


@pytest.mark.parametrize("isolation_level", ["REPEATABLE READ", "READ COMMITTED"])
def test_audit_reports_lost_lock(cluster: Cluster, isolation_level: str) -> None:
    """The balances add up to 100 whenever an advisory lock changes its holder."""
    statements = [*AUDITS, RELEASE]
    with open_sessions(cluster, 0, *[1] * len(statements)) as (writer, *auditors):
        writer.run_checked(SCHEMA)
        # A node that is fenced just after DDL counts that as a missed change, and fails every open transaction.
        time.sleep(2)
        for key, auditor in enumerate(auditors):
            auditor.run_checked(f"SELECT pg_advisory_lock({key})")
        cluster.pause_node("compute-1")
        try:
            writer.run_checked(f"SELECT pg_advisory_lock(key) FROM generate_series(0, {len(AUDITS)}) AS key")
            writer.run_checked("UPDATE accounts SET balance = 0 WHERE id = 1")
        finally:
            cluster.resume_node("compute-1")
        wait_until(lambda: cluster.query("SELECT 1", compute_index=1), "the resumed compute node")
        for key, (auditor, statement) in enumerate(zip(auditors, statements, strict=True)):
            auditor.run_checked(f"BEGIN ISOLATION LEVEL {isolation_level}")
            replies = [auditor.run(statement.format(key=key)), auditor.run("COMMIT")]
            if statement == RELEASE:
                assert replies == ["t", "COMMIT"]
            else:
                assert "40001" in replies or replies[0] == "100", (statement, replies)


@pytest.mark.parametrize("total", ["(SELECT sum(balance) FROM accounts)", "get_total()"])
def test_snapshot_precedes_release(shared_cluster: Cluster, total: str) -> None:
    """The statement computes after its release, with no wait that would give its snapshot a position."""
    delay = "(SELECT count(*) FROM (SELECT generate_series(1, 10000000)) AS numbers) > 0"
    with open_sessions(shared_cluster, 0, 1) as (writer, auditor):
        writer.run_checked(SCHEMA)
        auditor.run_checked("SELECT pg_advisory_lock(1)")
        update = writer.start_blocked("SELECT pg_advisory_xact_lock(1); UPDATE accounts SET balance = 0")
        audit = f"SELECT CASE WHEN pg_advisory_unlock(1) THEN CASE WHEN {delay} THEN {total} END END"
        assert auditor.run(audit) == "100"
        update.result(60)
        assert auditor.run(f"SELECT {total}") == "0"
