"""A transaction that has lost its row locks in a failover gets correct rows or 40001 from its next query."""

import pytest

from harness import Cluster
from harness.lock_loss import LockLoss
from harness.sessions import open_sessions

QUERY = "SELECT id, status FROM orders WHERE status = 'refunded'"


def read_after_failover(lock_loss: LockLoss, first_statement: str) -> str:
    cluster = lock_loss.cluster
    with open_sessions(cluster, 0, 1) as (holder, refunder):
        holder.run_checked("CREATE TABLE orders (id int PRIMARY KEY, status text); CREATE INDEX ON orders (status)")
        holder.run_checked("INSERT INTO orders VALUES (1, 'paid'); SET enable_seqscan = off")
        holder.run_checked("BEGIN")
        holder.run_checked(first_statement)
        with lock_loss.prevent_recovery():
            for name in cluster.get_node_names("pageserver"):
                cluster.kill_node(name)
                cluster.restart_node(name)
            assert refunder.run("UPDATE orders SET status = 'refunded' WHERE id = 1") == "UPDATE 1"
        return holder.run(QUERY)


@pytest.mark.parametrize("mode", ["UPDATE", "SHARE"])
def test_returned_row_satisfies_condition(lock_loss: LockLoss, mode: str) -> None:
    outcome = read_after_failover(lock_loss, f"SELECT * FROM orders WHERE id = 1 FOR {mode}")
    assert outcome in ("1,refunded", "40001")


def test_intact_index_is_not_reported_as_corrupt(lock_loss: LockLoss) -> None:
    assert read_after_failover(lock_loss, "DELETE FROM orders WHERE id = 1") in ("SELECT 0", "40001")


def test_transaction_without_locks_reads_new_row_control(lock_loss: LockLoss) -> None:
    assert read_after_failover(lock_loss, "SELECT * FROM orders WHERE id = 1") == "1,refunded"


def test_fenced_holder_fails_at_its_next_query(cluster: Cluster) -> None:
    with open_sessions(cluster, 0, 1) as (holder, refunder):
        holder.run_checked("CREATE TABLE orders (id int PRIMARY KEY, status text); INSERT INTO orders VALUES (1)")
        holder.run_checked("BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE")
        # The gateway learns to prefetch this query's position.
        for _ in range(5):
            holder.run_checked(QUERY)
        cluster.pause_node("compute-0")
        assert refunder.run("UPDATE orders SET status = 'refunded' WHERE id = 1") == "UPDATE 1"
        cluster.resume_node("compute-0")
        assert holder.run(QUERY) == "40001"
