"""A session is idle after ReadyForQuery, also if a Flush has followed its Sync, as in psycopg's `executemany`."""

import psycopg
import pytest

from harness.wire import FLUSH, SYNC, WireClient, build_bind, build_execute, build_message, build_parse, build_query

DELIVERY_TIMEOUT_SECONDS = 60


def run_flushed_statement(client: WireClient) -> None:
    """Reads a statement's result before its Sync, and then sends Sync and Flush in one packet."""
    client.exchange_messages(build_parse("", "SELECT 1") + build_bind("") + build_execute() + FLUSH, b"C")
    assert client.exchange_messages(SYNC + FLUSH) == [(b"Z", b"I")]


def run_failed_copy(client: WireClient) -> None:
    """The rows after the invalid one have no reply."""
    client.exchange_messages(build_query("CREATE TABLE jobs (id int)"))
    client.exchange_messages(build_query("COPY jobs FROM STDIN"), b"G")
    rows = build_message(b"d", b"invalid\n") + build_message(b"d", b"1\n") * 100
    assert [tag for tag, _ in client.exchange_messages(rows + build_message(b"c"))] == [b"E", b"Z"]


@pytest.mark.parametrize("run_stream", [run_flushed_statement, run_failed_copy])
def test_session_is_idle_after_message_without_reply(start_cluster, run_stream) -> None:
    url = start_cluster({"settings.max_backends": 1}, computes=1).get_postgres_url()
    with WireClient(url) as listener, psycopg.connect(url, autocommit=True) as sender:
        listener.log_in()
        listener.exchange_messages(build_query("LISTEN jobs"))
        run_stream(listener)
        # This needs the only backend.
        sender.execute("NOTIFY jobs")
        listener.socket.settimeout(DELIVERY_TIMEOUT_SECONDS)
        assert [tag for tag, _ in listener.read_until(b"A")] == [b"A"]
        assert [tag for tag, _ in listener.exchange_messages(build_query("SELECT 1"))] == [b"T", b"D", b"C", b"Z"]
