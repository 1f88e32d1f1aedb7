"""A cancel request must reach a statement that is pipelined behind a batch without a statement."""

import time

import pytest

from harness import Cluster
from harness.wire import SYNC, WireClient, build_message, build_query
from sessions.regressions.test_cancel_lost_in_pipeline import send_cancel_request
from sessions.test_refused_batches import build_call, run_batch


def count_remaining_orders(cluster: Cluster, second_batch: bytes) -> int:
    """Cancels a pipelined block that deletes the only order, 3 s before an outage of the log ends."""
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    batches = [build_call("BEGIN"), second_batch, build_call("DELETE FROM orders"), build_call("COMMIT")]
    paused_nodes = cluster.get_node_names("log")[:2]
    with WireClient(cluster.get_postgres_url()) as client:
        key_data = dict(client.log_in())[b"K"]
        run_batch(client, build_query("SELECT"))
        cluster.pause_node(*paused_nodes)
        try:
            # The node's catalog lease lasts 500 ms.
            time.sleep(1)
            client.socket.sendall(b"".join(batch + SYNC for batch in batches))
            time.sleep(1)
            send_cancel_request(client, key_data)
            time.sleep(3)
        finally:
            cluster.resume_node(*paused_nodes)
        for _ in batches:
            client.read_until()
    return len(cluster.query("TABLE orders"))


@pytest.mark.parametrize("second_batch", [b"", build_message(b"C", b"Sevicted\0")], ids=["Sync", "Close"])
def test_delete_behind_a_batch_without_a_statement_is_canceled(cluster: Cluster, second_batch: bytes) -> None:
    assert count_remaining_orders(cluster, second_batch) == 1


def test_delete_behind_savepoint_control(cluster: Cluster) -> None:
    assert count_remaining_orders(cluster, build_call("SAVEPOINT attempt")) == 1
