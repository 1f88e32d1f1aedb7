"""DDL that was run under an advisory lock does not commit if a failover gave that lock to another session."""

import pytest

from harness.lock_loss import LockLoss
from harness.sessions import open_sessions

UNLOCK = "SELECT pg_advisory_unlock(0)"
STATEMENTS = [
    "CREATE TABLE refunds (amount int)",
    "CREATE OR REPLACE FUNCTION get_version() RETURNS int LANGUAGE sql AS 'SELECT 1'",
]


def run_ddl_after_failover(lock_loss: LockLoss, statements: list[str]) -> list[str]:
    cluster = lock_loss.cluster
    with open_sessions(cluster, 0, 1) as (holder, contender):
        holder.run_checked("SELECT pg_advisory_lock(0)")
        with lock_loss.prevent_recovery():
            lock_loss.restart_page_servers()
            assert contender.run("SELECT pg_try_advisory_lock(0)") == "t"
        contender.run_checked("CREATE FUNCTION get_version() RETURNS int LANGUAGE sql AS 'SELECT 2'")
        holder.run_checked("BEGIN")
        return [holder.run(statement) for statement in statements]


@pytest.mark.parametrize("statement", STATEMENTS, ids=["table", "function"])
def test_unlock_before_commit(lock_loss: LockLoss, statement: str) -> None:
    assert "40001" in run_ddl_after_failover(lock_loss, [statement, UNLOCK, "COMMIT"])


def test_unlock_after_commit_control(lock_loss: LockLoss) -> None:
    assert "40001" in run_ddl_after_failover(lock_loss, [*STATEMENTS, "COMMIT", UNLOCK])
