"""A cancel request must reach a statement that is pipelined behind a SAVEPOINT which waits for the catalog lease."""

import time

from harness import Cluster
from harness.wire import SYNC, WireClient, build_query
from sessions.regressions.test_cancel_lost_in_pipeline import send_cancel_request
from sessions.test_refused_batches import build_call, run_batch


def count_remaining_orders(cluster: Cluster, second_statement: str) -> int:
    """Cancels a pipelined block that deletes the only order, 3 s before an outage of the log ends."""
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    statements = ["BEGIN", second_statement, "DELETE FROM orders", "COMMIT"]
    paused_nodes = cluster.get_node_names("log")[:2]
    with WireClient(cluster.get_postgres_url()) as client:
        key_data = dict(client.log_in())[b"K"]
        run_batch(client, build_query("SELECT"))
        cluster.pause_node(*paused_nodes)
        try:
            # The node's catalog lease lasts 500 ms.
            time.sleep(1)
            client.socket.sendall(b"".join(build_call(statement) + SYNC for statement in statements))
            time.sleep(1)
            send_cancel_request(client, key_data)
            time.sleep(3)
        finally:
            cluster.resume_node(*paused_nodes)
        for _ in statements:
            client.read_until()
    return len(cluster.query("TABLE orders"))


def test_delete_behind_savepoint_is_canceled(cluster: Cluster) -> None:
    assert count_remaining_orders(cluster, "SAVEPOINT attempt") == 1


def test_delete_behind_set_control(cluster: Cluster) -> None:
    assert count_remaining_orders(cluster, "SET LOCAL work_mem = '8MB'") == 1
