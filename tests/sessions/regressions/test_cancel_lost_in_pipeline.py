"""A cancel request must end a pipelined statement that waits for the catalog lease or for a backend."""

import socket
import time

import pytest

from harness import Cluster, wire
from harness.wire import FLUSH, SYNC, WireClient, build_query
from sessions.test_refused_batches import MAX_BACKENDS, build_call, hold_all_backends, summarize_reply

DELETE = build_call("DELETE FROM orders") + SYNC


def send_cancel_request(client: WireClient, key_data: bytes) -> None:
    with socket.socket(client.socket.family) as cancel_socket:
        cancel_socket.connect(client.socket.getpeername())
        cancel_socket.sendall(wire.build_cancel_request(key_data))
        cancel_socket.recv(1)


def read_delete_result(client: WireClient) -> str:
    """Returns the first SQLSTATE, or the command tag of the DELETE."""
    while (result := summarize_reply(client.read_until(b"CE"))[-1]) in ("BEGIN", "SELECT 1"):
        pass
    return result


@pytest.mark.parametrize(
    ("early_input", "late_input"),
    [
        (build_call("SELECT pg_sleep(2)") + FLUSH, DELETE),
        (b"", build_call("BEGIN") + FLUSH + DELETE.removesuffix(SYNC) + FLUSH),
        (b"", build_query("BEGIN") + DELETE),
    ],
    ids=["behind a slow statement", "behind BEGIN and Flush", "behind a lone BEGIN"],
)
def test_statement_is_canceled_in_an_outage(cluster: Cluster, early_input: bytes, late_input: bytes):
    """The client sends `early_input` before the outage, and `late_input` in it."""
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    paused_nodes = cluster.get_node_names("log")[:2]
    with WireClient(cluster.get_postgres_url()) as client:
        key_data = dict(client.log_in())[b"K"]
        client.exchange_messages(build_query("SELECT"))
        client.socket.sendall(early_input)
        time.sleep(0.5)
        cluster.pause_node(*paused_nodes)
        try:
            time.sleep(2)
            client.socket.sendall(late_input)
            time.sleep(1)
            send_cancel_request(client, key_data)
            time.sleep(1)
        finally:
            cluster.resume_node(*paused_nodes)
        assert read_delete_result(client) == "57014"


def test_statement_behind_a_queued_begin_is_canceled(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    with WireClient(cluster.get_postgres_url()) as client:
        key_data = dict(client.log_in())[b"K"]
        with hold_all_backends(cluster):
            client.socket.sendall(build_query("BEGIN") + DELETE)
            time.sleep(1)
            send_cancel_request(client, key_data)
            time.sleep(1)
        assert read_delete_result(client) == "57014"
