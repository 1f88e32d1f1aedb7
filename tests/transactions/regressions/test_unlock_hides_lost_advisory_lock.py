"""A write that was made under an advisory lock does not commit if a failover gave that lock to another session."""

import psycopg

from harness.lock_loss import LockLoss

LOCK_KEY = 0


def check_refunds_after_failover(lock_loss: LockLoss, ending: list[str]) -> None:
    cluster = lock_loss.cluster
    cluster.query("CREATE TABLE refunds (amount int)")
    with cluster.connect_postgres(0) as holder, cluster.connect_postgres(1) as contender:
        holder.execute(f"BEGIN; SELECT pg_advisory_lock({LOCK_KEY})")
        assert holder.execute("SELECT * FROM refunds").fetchall() == []
        with lock_loss.prevent_recovery():
            lock_loss.restart_page_servers()
            assert contender.execute(f"SELECT pg_try_advisory_lock({LOCK_KEY})").fetchall() == [(True,)]
        contender.execute("INSERT INTO refunds SELECT 100 WHERE NOT EXISTS (SELECT FROM refunds)")
        contender.execute(f"SELECT pg_advisory_unlock({LOCK_KEY})")

        try:
            for statement in ["INSERT INTO refunds VALUES (100)", *ending]:
                holder.execute(statement)
        except psycopg.errors.SerializationFailure:
            holder.execute("ROLLBACK")
    assert cluster.query("SELECT sum(amount) FROM refunds") == [(100,)]


def test_lost_lock_fails_write_with_unlock_before_commit(lock_loss):
    check_refunds_after_failover(lock_loss, [f"SELECT pg_advisory_unlock({LOCK_KEY})", "COMMIT"])


def test_lost_lock_fails_write_with_unlock_after_commit_control(lock_loss):
    check_refunds_after_failover(lock_loss, ["COMMIT", f"SELECT pg_advisory_unlock({LOCK_KEY})"])
