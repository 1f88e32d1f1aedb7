"""A session whose advisory locks a failover has taken learns of it from its next transaction, and can release them."""

from harness import Cluster, wait_until
from harness.sessions import open_sessions


def test_query_fails_after_the_locks_are_lost(cluster: Cluster):
    with open_sessions(cluster, 0, 1) as (successor, holder):
        holder.run_checked("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
        assert holder.run("SELECT 1") == "1"
        cluster.pause_node("compute-1")
        successor.run_checked("SELECT pg_advisory_lock(1)")
        cluster.resume_node("compute-1")
        wait_until(lambda: cluster.query("SELECT 1", compute_index=1))
        assert holder.run("SELECT 1") == "40001"
        assert holder.run("SELECT pg_try_advisory_xact_lock(1)") == "40001"
        assert [holder.run(f"SELECT pg_advisory_unlock({key})") for key in (1, 2)] == ["t", "t"]
        assert holder.run("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)") == "f,t"
