"""A pause within 500 ms after 32 kB of refused input must not end the refusal, also without a backend pool."""

import time

import pytest

from harness import Cluster
from harness.wire import WireClient, build_query
from sessions.regressions.test_cancel_lost_in_pipeline import send_cancel_request
from sessions.test_refused_batches import summarize_reply

FLOW_CONTROL_SECONDS = 0.5
ROUND_TRIP_SECONDS = 0.25
ENTER_ROLE = "SELECT set_config('role', 'tenant', false)"


def run_pipeline(cluster: Cluster) -> list[str]:
    cluster.query("CREATE ROLE tenant")
    paused_nodes = cluster.get_node_names("log")[:2]
    with WireClient(cluster.get_postgres_url()) as client:
        key_data = dict(client.log_in())[b"K"]
        cluster.pause_node(*paused_nodes)
        try:
            # The node's catalog lease lasts 500 ms.
            time.sleep(1)
            client.socket.sendall(build_query(ENTER_ROLE) + build_query(f"SELECT /* {'x' * 60_000} */"))
            time.sleep(1)
            cancel_time = time.monotonic()
            send_cancel_request(client, key_data)
            time.sleep(ROUND_TRIP_SECONDS)
            client.socket.sendall(build_query("SELECT current_user"))
            if time.monotonic() - cancel_time >= FLOW_CONTROL_SECONDS:
                pytest.skip("the pause exceeded FLOW_CONTROL_SECONDS")
        finally:
            cluster.resume_node(*paused_nodes)
        return [summarize_reply(client.read_until())[0] for _ in range(3)]


def test_dedicated_backend_keeps_refusing(start_cluster) -> None:
    assert run_pipeline(start_cluster({"settings.backend_pool_size": 0}, computes=1)) == ["57014", "40001", "40001"]


def test_pooled_backend_control(start_cluster) -> None:
    assert run_pipeline(start_cluster(computes=1)) == ["57014", "40001", "40001"]
