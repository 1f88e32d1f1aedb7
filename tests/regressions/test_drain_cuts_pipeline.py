"""After SIGTERM a pipelining client must get 57P05 between two transactions, and a reply for each commit."""

import os
import signal
import time
from contextlib import suppress

import pytest

from harness import Cluster, wire

IN_FLIGHT_COUNT = 20
SYNC = wire.build_message(b"S")


def build_insert(row_id: int) -> bytes:
    return wire.build_parse("", f"INSERT INTO events VALUES ({row_id})") + wire.build_bind("") + wire.build_execute()


def check_drain(cluster: Cluster, has_flush: bool) -> None:
    cluster.query("CREATE TABLE events (id int PRIMARY KEY)")
    pid = cluster.get_node_status("compute-0")["pid"]
    sqlstate, acknowledged_count = None, 0
    with wire.WireClient(cluster.get_postgres_url(0)) as client:
        client.log_in()
        if has_flush:
            client.exchange_messages(build_insert(0) + wire.build_message(b"H"), b"C")
        first_messages = SYNC if has_flush else build_insert(0) + SYNC
        client.socket.sendall(first_messages + b"".join(build_insert(i) + SYNC for i in range(1, IN_FLIGHT_COUNT)))
        os.kill(pid, signal.SIGTERM)
        start_time = time.monotonic()
        while time.monotonic() < start_time + 40:
            messages = dict(client.read_until())
            if b"E" in messages:
                sqlstate = wire.parse_error(messages[b"E"])["C"]
            if b"Z" not in messages:
                break
            acknowledged_count += b"E" not in messages
            with suppress(OSError):
                client.socket.sendall(build_insert(IN_FLIGHT_COUNT + acknowledged_count) + SYNC)
        elapsed_seconds = round(time.monotonic() - start_time)
    [(row_count,)] = cluster.query("SELECT count(*) FROM events", compute_index=1)
    assert (sqlstate, row_count - acknowledged_count) == ("57P05", 0), (
        f"{sqlstate} after {elapsed_seconds} s, {row_count - acknowledged_count} commits without a reply"
    )


@pytest.mark.xfail(reason="known issue", strict=True)
def test_pipeline_ends_between_transactions(cluster: Cluster):
    check_drain(cluster, has_flush=True)


def test_pipeline_ends_between_transactions_control(cluster: Cluster):
    check_drain(cluster, has_flush=False)
