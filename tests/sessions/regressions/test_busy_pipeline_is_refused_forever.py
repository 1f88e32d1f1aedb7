"""A connection that keeps sending statements is closed at a timeout in the queue, instead of failing all of them."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import groupby
from threading import Event

import pytest

from harness import Cluster, wire
from harness.polling import wait_for_readable
from harness.wire import build_query
from sessions.test_refused_batches import open_block

MAX_BACKENDS = 10
MAX_OVERLOAD_SECONDS = 5
CHUNK_STATEMENT_COUNT = 1000
STATEMENT = build_query(f"SELECT 1 /* {'x' * 200} */")


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)


def run_pipeline(
    cluster: Cluster,
    holder_count: int,
    first_statement: bytes = STATEMENT,
    statement: bytes = STATEMENT,
    timeout_ms: int = 2000,
) -> list[list[wire.Message]]:
    """Sends statements until 2 s after the overload, and returns their replies without consecutive duplicates.

    The overload lasts until the first reply, or for `MAX_OVERLOAD_SECONDS`."""
    with ExitStack() as stack, ThreadPoolExecutor(2) as executor:
        client = open_block(stack, cluster)
        client.exchange_messages(build_query(f"COMMIT; SET statement_timeout = {timeout_ms}"))
        holders = [open_block(stack, cluster) for _ in range(holder_count)]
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


def list_errors(replies: list[list[wire.Message]]) -> list[tuple[str, str]]:
    assert dict(replies[-1]).keys() & {b"C", b"E"}
    errors = [wire.parse_error(body) for reply in replies for tag, body in reply if tag == b"E"]
    return [(error["V"], error["C"]) for error in errors]


def test_timeout_ends_the_session(shared_cluster: Cluster):
    replies = run_pipeline(shared_cluster, MAX_BACKENDS)
    assert (len(replies), list_errors(replies)) == (1, [("FATAL", "57014")])


def test_pipeline_runs_with_a_free_backend_control(shared_cluster: Cluster):
    assert list_errors(run_pipeline(shared_cluster, MAX_BACKENDS - 1)) == []
