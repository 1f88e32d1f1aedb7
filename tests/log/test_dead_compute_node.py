"""A compute node whose port refuses connections loses its row locks before `session_timeout_ms`."""

from harness import Cluster
from harness.sessions import get_summary, open_sessions


def test_killed_node_loses_its_locks_and_paused_node_keeps_them(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.session_timeout_ms": 3_600_000})
    with open_sessions(cluster, 1, 0) as (holder, waiter):
        holder.run_checked("CREATE TABLE items (id int PRIMARY KEY, quantity int); INSERT INTO items VALUES (1, 1)")
        holder.run_checked("BEGIN; SELECT FROM items FOR UPDATE; UPDATE items SET quantity = 2")
        cluster.pause_node("compute-1")
        assert waiter.run("SET lock_timeout = '1500ms'") == "SET"
        assert waiter.run("SELECT FROM items FOR UPDATE") == "55P03"
        cluster.resume_node("compute-1")
        assert holder.run("COMMIT") == "COMMIT"

        waiter.run_checked("RESET lock_timeout")
        holder.run_checked("BEGIN; SELECT FROM items FOR UPDATE; UPDATE items SET quantity = 3")
        update = waiter.start_blocked("UPDATE items SET quantity = quantity * 10")
        cluster.kill_node("compute-1")
        assert get_summary(update) == "UPDATE 1"
        assert waiter.run("SELECT quantity FROM items") == "20"
        # Closing a session sends a cancel request to its node.
        cluster.restart_node("compute-1")
