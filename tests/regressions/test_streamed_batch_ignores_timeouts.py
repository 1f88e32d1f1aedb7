"""A statement that ends with Flush must leave the queue for a backend at a timeout or a cancel request."""

import socket
from contextlib import ExitStack

import pytest

from harness import Cluster, wire

MAX_BACKENDS = 10
QUEUE_WAIT_MS = 3000
# asyncpg starts each statement that it has not cached with these messages.
PREPARE_MESSAGES = wire.build_parse("s", "SELECT 1") + wire.build_message(b"D", b"Ss\0")
CASES = {"max_queue_wait_ms": "40001", "statement_timeout": "57014", "cancel request": "57014"}


def get_queue_error(cluster: Cluster, case_name: str, last_message: bytes) -> str | None:
    with ExitStack() as stack:

        def log_in() -> tuple[wire.WireClient, bytes]:
            client = stack.enter_context(wire.WireClient(cluster.get_postgres_url()))
            return client, dict(client.log_in())[b"K"]

        client, key_data = log_in()
        if case_name == "statement_timeout":
            client.exchange_messages(wire.build_query("SET statement_timeout = 500"))
        for _ in range(MAX_BACKENDS):
            log_in()[0].exchange_messages(wire.build_query("BEGIN; SELECT 1"))
        client.socket.sendall(PREPARE_MESSAGES + last_message)
        if case_name == "cancel request":
            client.socket.settimeout(0.5)
            with pytest.raises(TimeoutError):
                client.read_until(b"E")
            with socket.create_connection(client.socket.getpeername()) as cancel_socket:
                cancel_socket.sendall(wire.build_cancel_request(key_data))
        client.socket.settimeout(4 * QUEUE_WAIT_MS / 1000)
        try:
            return wire.parse_error(client.read_until(b"ET")[-1][1]).get("C")
        except TimeoutError:
            return None


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": QUEUE_WAIT_MS}
    return start_shared_cluster(settings, computes=1)


@pytest.mark.parametrize("case_name", CASES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_wait_for_a_backend_ends(shared_cluster: Cluster, case_name):
    assert get_queue_error(shared_cluster, case_name, wire.build_message(b"H")) == CASES[case_name]


@pytest.mark.parametrize("case_name", CASES)
def test_wait_for_a_backend_ends_control(shared_cluster: Cluster, case_name):
    assert get_queue_error(shared_cluster, case_name, wire.build_message(b"S")) == CASES[case_name]
