"""A statement fails with 53300 if idle sessions hold every backend, and waits in turn while any of them is active."""

import time
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.pending_queries import count_finished, receive_outcome, send_queries
from harness.sessions import KEEP_BACKEND
from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse, build_query
from sessions.test_refused_batches import hold_all_backends, run_batch

MAX_BACKENDS = 10
EXHAUSTION_SECONDS = 4


def open_blocks(start_cluster, block_count: int) -> None:
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 20_000}, computes=1)
    with ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect_postgres(autocommit=False)) for _ in range(block_count)]
        for connection in connections:
            connection.execute(KEEP_BACKEND)
            assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_more_open_blocks_than_backends(start_cluster):
    with pytest.raises(psycopg.errors.TooManyConnections, match="all backends of max_backends"):
        open_blocks(start_cluster, MAX_BACKENDS + 1)


def test_session_ends_while_pinned_sessions_hold_all_backends(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    with ExitStack() as stack:
        client, *holders = [stack.enter_context(cluster.connect_postgres()) for _ in range(MAX_BACKENDS + 1)]
        for holder in holders:
            holder.execute("PREPARE pinning AS SELECT")
        with pytest.raises(psycopg.errors.TooManyConnections):
            client.execute("SELECT 1")
        assert client.closed
        holders[0].close()
        assert cluster.query("SELECT 1") == [(1,)]


@pytest.mark.parametrize("statement", ["SELECT", f"SELECT pg_sleep({2 * EXHAUSTION_SECONDS})"])
def test_statement_waits_while_one_block_is_active(start_cluster, statement: str):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    with ExitStack() as stack:
        holders = [stack.enter_context(cluster.connect_postgres(autocommit=False)) for _ in range(MAX_BACKENDS)]
        for holder in holders:
            holder.execute(KEEP_BACKEND)
        [waiter] = send_queries(stack, cluster, b"SELECT 1", 1)
        end_time = time.monotonic() + 2 * EXHAUSTION_SECONDS
        wait_until(lambda: holders[0].execute(statement) and time.monotonic() > end_time, "the end of the block's work")
        assert count_finished([waiter]) == 0
        holders[0].commit()
        assert receive_outcome(waiter) == b"1"


def test_interactive_blocks_outnumber_backends(start_cluster, tmp_path: Path):
    """All blocks pause at the same time, and the last ones wait for 8 s."""
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    cluster.query("CREATE TABLE orders (client_id int)")
    script_path = tmp_path / "block.sql"
    script_path.write_text(f"BEGIN;\n{KEEP_BACKEND};\nINSERT INTO orders VALUES (:client_id);\n\\sleep 2 s\nEND;")
    cluster.run_postgres_client("pgbench", "-n", "-c50", "-t1", "-f", script_path)
    assert cluster.query("SELECT count(*) FROM orders") == [(50,)]


def test_fewer_open_blocks_than_backends_control(start_cluster):
    open_blocks(start_cluster, MAX_BACKENDS // 2)


def test_pgbench_prepares_statements_with_more_clients_than_backends(start_cluster, tmp_path: Path):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    cluster.query("CREATE TABLE orders (client_id int)")
    script_path = tmp_path / "block.sql"
    script_path.write_text(f"BEGIN;\n{KEEP_BACKEND};\nINSERT INTO orders VALUES (:client_id);\nSELECT 1;\nEND;")
    cluster.run_postgres_client("pgbench", "-n", "-c100", "-t5", "-Mprepared", "-f", script_path, "-f", script_path)
    assert cluster.query("SELECT count(*) FROM orders") == [(500,)]


def test_reserve_backend_prepares_with_the_state_of_each_session(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    cluster.query("CREATE SCHEMA tenant; CREATE TABLE tenant.orders AS SELECT 7")
    with ExitStack() as stack:
        clients = [stack.enter_context(WireClient(cluster.get_postgres_url())) for _ in range(3)]
        clients[0].log_in()
        run_batch(clients[0], build_query("SET search_path = tenant"))
        clients[1].log_in()
        clients[2].log_in(search_path="tenant")
        with hold_all_backends(cluster):
            replies = [run_batch(client, build_parse("read", "TABLE orders") + SYNC) for client in clients]
        assert replies == [["I"], ["42P01", "I"], ["I"]]
        replies = [run_batch(client, build_bind("read") + build_execute() + SYNC) for client in clients]
        assert replies == [["7", "SELECT 1", "I"], ["26000", "I"], ["7", "SELECT 1", "I"]]
