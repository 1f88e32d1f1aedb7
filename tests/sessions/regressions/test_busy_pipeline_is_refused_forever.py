"""A connection that keeps sending independent statements recovers from one timeout in the gateway's queue."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import groupby
from threading import Event

import pytest

from harness import Cluster, wire
from harness.polling import wait_for_readable
from harness.sessions import KEEP_BACKEND
from harness.wire import WireClient, build_query

MAX_BACKENDS = 10
MAX_OVERLOAD_SECONDS = 5
# A full socket buffer keeps a slow machine from causing a pause of the input.
CHUNK_STATEMENT_COUNT = 1000
STATEMENT = build_query(f"SELECT 1 /* {'x' * 200} */")


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)


def run_pipeline(
    cluster: Cluster, holder_count: int, first_statement: bytes = STATEMENT, statement: bytes = STATEMENT
) -> list[list[wire.Message]]:
    """Sends statements until 2 s after the overload, and returns their replies without consecutive duplicates.

    The overload lasts until the first reply, or for `MAX_OVERLOAD_SECONDS`."""
    with ExitStack() as stack, ThreadPoolExecutor(2) as executor:
        clients = [stack.enter_context(WireClient(cluster.get_postgres_url())) for _ in range(holder_count + 1)]
        for connection in clients:
            connection.log_in()
        client, *holders = clients
        client.exchange_messages(build_query("SET statement_timeout = 500"))
        for holder in holders:
            assert b"E" not in dict(holder.exchange_messages(build_query(f"BEGIN; {KEEP_BACKEND}; SELECT")))
        should_stop = Event()

        def send_statements() -> None:
            with suppress(ConnectionError):
                client.socket.sendall(first_statement)
                while not should_stop.is_set():
                    client.socket.sendall(statement * CHUNK_STATEMENT_COUNT)
                client.socket.sendall(statement + wire.build_message(b"X"))

        def read_replies() -> list[list[wire.Message]]:
            return [reply for reply, _ in groupby(iter(client.read_until, []))]

        sending = executor.submit(send_statements)
        try:
            wait_for_readable([client.socket], MAX_OVERLOAD_SECONDS)
            reading = executor.submit(read_replies)
            for holder in holders:
                holder.exchange_messages(build_query("COMMIT"))
            time.sleep(2)
        finally:
            should_stop.set()
        sending.result()
        return reading.result()


def list_last_errors(cluster: Cluster, holder_count: int, first_statement: bytes = STATEMENT) -> list[str]:
    reply = run_pipeline(cluster, holder_count, first_statement)[-1]
    assert dict(reply).keys() & {b"C", b"E"}
    return [wire.parse_error(body)["M"] for tag, body in reply if tag == b"E"]


def test_pipeline_recovers_after_the_overload(shared_cluster: Cluster):
    assert list_last_errors(shared_cluster, MAX_BACKENDS) == []


def test_pipeline_recovers_after_the_overload_control(shared_cluster: Cluster):
    assert list_last_errors(shared_cluster, MAX_BACKENDS - 1) == []
