"""No statement runs behind one that times out after it has waited half of `statement_timeout` for the catalog lease."""

import time

from harness import Cluster
from harness.wire import FLUSH, SYNC, WireClient, build_query
from sessions.test_refused_batches import build_call, summarize_reply

TIMEOUT_SECONDS = 8
OUTAGE_SECONDS = 5
# The timeout and the end of the session, or the replies if the outage took less than half of the timeout.
EXPECTED_REPLIES = (["57014", "57014"], ["tenant", "SELECT 1", "I"] * 2)
ENTER_ROLE = "SELECT set_config('role', 'tenant', false) FROM pg_sleep(3.5)"


def run_pipeline(cluster: Cluster, end_message: bytes) -> list[str]:
    """Returns the replies to two pipelined queries. They follow an Execute and `end_message`."""
    cluster.query("CREATE ROLE tenant")
    paused_nodes = cluster.get_node_names("log")[:2]
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in(statement_timeout=f"{TIMEOUT_SECONDS}s")
        client.exchange_messages(build_call("SELECT") + end_message, b"C" if end_message == FLUSH else b"Z")
        cluster.pause_node(*paused_nodes)
        try:
            # The node's catalog lease lasts 500 ms.
            time.sleep(1)
            client.socket.sendall(build_query(ENTER_ROLE) + build_query("SELECT current_user"))
            time.sleep(OUTAGE_SECONDS)
        finally:
            cluster.resume_node(*paused_nodes)
        return summarize_reply(client.read_until() + client.read_until())


def test_query_behind_a_flush(start_cluster) -> None:
    assert run_pipeline(start_cluster(computes=1), FLUSH) in EXPECTED_REPLIES


def test_dedicated_backend(start_cluster) -> None:
    cluster = start_cluster({"settings.backend_pool_size": 0}, computes=1)
    assert run_pipeline(cluster, SYNC) in EXPECTED_REPLIES


def test_query_behind_a_sync_control(start_cluster) -> None:
    assert run_pipeline(start_cluster(computes=1), SYNC) in EXPECTED_REPLIES
