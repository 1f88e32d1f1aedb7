"""If BEGIN waits for a backend in vain, the statement that the driver sent behind it must not commit."""

import time
from contextlib import ExitStack

import pytest

from harness import Cluster, wire

MAX_BACKENDS = 10
QUEUE_WAIT_MS = 2000
# JDBC with `preferQueryMode=extendedForPrepared` sends these without waiting for the reply to BEGIN.
FIRST_MESSAGES = (
    wire.build_query("BEGIN")
    + wire.build_parse("", "UPDATE accounts SET balance = balance - 100")
    + wire.build_bind("")
    + wire.build_execute()
    + wire.build_message(b"S")
)


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": QUEUE_WAIT_MS}
    return start_cluster(settings, computes=1)


def get_balance_after_rollback(cluster: Cluster, timeout_ms: int, overload_seconds: float) -> int:
    with ExitStack() as stack:

        def log_in() -> wire.WireClient:
            client = stack.enter_context(wire.WireClient(cluster.get_postgres_url()))
            client.log_in()
            return client

        client = log_in()
        client.exchange_messages(wire.build_query("CREATE TABLE accounts AS SELECT 100 AS balance"))
        client.exchange_messages(wire.build_query(f"SET statement_timeout = {timeout_ms}"))
        holders = [log_in() for _ in range(MAX_BACKENDS)]
        for holder in holders:
            holder.exchange_messages(wire.build_query("BEGIN; SELECT 1"))
        client.socket.sendall(FIRST_MESSAGES)
        time.sleep(overload_seconds)
        for holder in holders:
            holder.exchange_messages(wire.build_query("COMMIT"))
        client.read_until()
        client.read_until()
        client.exchange_messages(wire.build_query("ROLLBACK"))
    return int(cluster.query("TABLE accounts")[0][0])


@pytest.mark.parametrize(("timeout_ms", "overload_seconds"), [(0, 3), (1000, 1.5)])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_block_that_is_rolled_back_commits_nothing(cluster: Cluster, timeout_ms, overload_seconds):
    assert get_balance_after_rollback(cluster, timeout_ms, overload_seconds) == 100


def test_block_that_is_rolled_back_commits_nothing_control(cluster: Cluster):
    """The overload ends before BEGIN times out."""
    assert get_balance_after_rollback(cluster, timeout_ms=0, overload_seconds=1) == 100


def count_commits_after_burst(cluster: Cluster, timeout_ms: int) -> int:
    """Each of 200 clients begins a block at the same time, inserts a row and rolls back."""
    cluster.query("CREATE TABLE payments (id serial PRIMARY KEY)")
    with ExitStack() as stack:
        clients = [stack.enter_context(wire.WireClient(cluster.get_postgres_url())) for _ in range(200)]
        for client in clients:
            client.log_in(statement_timeout=str(timeout_ms))
        for client in clients:
            client.socket.sendall(wire.build_query("BEGIN") + wire.build_query("INSERT INTO payments DEFAULT VALUES"))
        time.sleep(2)
        for client in clients:
            client.read_until()
            client.read_until()
            client.exchange_messages(wire.build_query("ROLLBACK"))
    return int(cluster.query("SELECT count(*) FROM payments")[0][0])


@pytest.mark.xfail(reason="known issue", strict=True)
def test_burst_with_default_settings_commits_nothing(start_cluster):
    assert count_commits_after_burst(start_cluster(computes=1), timeout_ms=100) == 0


def test_burst_with_default_settings_commits_nothing_control(start_cluster):
    assert count_commits_after_burst(start_cluster(computes=1), timeout_ms=0) == 0
