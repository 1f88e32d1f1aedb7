"""A simple query must get its ReadyForQuery if `statement_timeout` has expired since the client's last Flush.

asyncpg ends each `prepare()` with a Flush and no Sync, and sends `execute()`, BEGIN and COMMIT as simple queries.
"""

import time

import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres
from harness.wire import FLUSH, WireClient, build_message, build_parse, build_query
from sessions.test_refused_batches import build_call, run_batch

PAUSE_SECONDS = 3
REPLY_TIMEOUT_SECONDS = 20


def is_query_answered(url: str, statement_timeout_ms: int) -> bool:
    """Prepares a statement in a block, pauses, and returns whether the next simple query gets a ReadyForQuery."""
    with WireClient(url) as client:
        client.log_in()
        client.exchange_messages(build_query(f"SET statement_timeout = {statement_timeout_ms}"))
        client.exchange_messages(build_query("BEGIN"))
        client.exchange_messages(build_parse("first", "SELECT 1") + build_message(b"D", b"Sfirst\0") + FLUSH, b"TE")
        time.sleep(PAUSE_SECONDS)
        client.socket.settimeout(REPLY_TIMEOUT_SECONDS)
        try:
            return client.exchange_messages(build_query("ROLLBACK"))[-1][0] == b"Z"
        except TimeoutError:
            return False


def test_query_is_answered_after_expired_timeout(shared_cluster: Cluster) -> None:
    assert is_query_answered(shared_cluster.get_postgres_url(), statement_timeout_ms=2000)


def test_unexpired_timeout_control(shared_cluster: Cluster) -> None:
    assert is_query_answered(shared_cluster.get_postgres_url(), statement_timeout_ms=60_000)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert is_query_answered(url, statement_timeout_ms=2000)


def test_query_behind_a_flush_sees_acknowledged_commits(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE orders (id int)")
    with WireClient(shared_cluster.get_postgres_url()) as client, shared_cluster.connect_postgres() as writer:
        client.log_in()
        for row_count in range(1, 30):
            client.exchange_messages(build_call("SELECT count(*) FROM orders") + FLUSH, b"C")
            writer.execute("INSERT INTO orders VALUES (1)")
            assert run_batch(client, build_query("SELECT count(*) FROM orders"))[0] == str(row_count)


@pytest.mark.parametrize(("sql", "expected_reply"), [("SELECT 1", ["57014", "I"]), ("TABLE absent", ["58000"])])
def test_query_behind_a_flush_needs_the_catalog_lease(cluster: Cluster, sql: str, expected_reply: list[str]) -> None:
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in(statement_timeout="3000")
        client.exchange_messages(build_call("SELECT") + FLUSH, b"C")
        paused_nodes = cluster.get_node_names("log")[:2]
        cluster.pause_node(*paused_nodes)
        try:
            # The node's catalog lease lasts 500 ms.
            time.sleep(1)
            assert run_batch(client, build_query(sql)) == expected_reply
        finally:
            cluster.resume_node(*paused_nodes)
