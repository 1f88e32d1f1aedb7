"""The log fences a blocking compute node before its timeout only if the node's port refuses connections."""

from harness import Cluster, wait_until
from harness.pending_queries import count_finished, receive_outcome

UPDATE_SQL = "UPDATE items SET n = n + 1 RETURNING n"


def test_killed_blocker_is_fenced_and_paused_blocker_is_not(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.session_timeout_ms": 3_600_000}, log_nodes=1, page_servers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, n int); INSERT INTO items VALUES (1, 0)")
    with cluster.connect_postgres(0) as waiter, cluster.connect_postgres(0) as operator:
        holder = cluster.connect_postgres(1)

        def block_waiter() -> None:
            holder.execute(f"BEGIN; {UPDATE_SQL}")
            waiter.pgconn.send_query(UPDATE_SQL.encode())
            query = f"SELECT pg_blocking_pids({waiter.info.backend_pid})"
            wait_until(lambda: operator.execute(query).fetchall() == [([holder.info.backend_pid],)], "the lock wait")

        block_waiter()
        cluster.pause_node("compute-1")
        try:
            # This waits 3 s for the paused node, in which the log probes it.
            assert operator.execute(f"SELECT pg_blocking_pids({waiter.info.backend_pid})").fetchall() == [([0],)]
        finally:
            cluster.resume_node("compute-1")
        holder.execute("COMMIT")
        assert receive_outcome(waiter.pgconn) == b"2"

        block_waiter()
        cluster.kill_node("compute-1")
        holder.close()
        wait_until(lambda: count_finished([waiter.pgconn]) == 1, "the fence")
        assert receive_outcome(waiter.pgconn) == b"3"
    assert "is_refusing=true" in cluster.read_log("log-0")
