"""A session is idle after ReadyForQuery, also if a Flush has followed its Sync, as in psycopg's `executemany`."""

import time

import psycopg
import pytest

from harness import Cluster
from harness.wire import FLUSH, SYNC, WireClient, build_bind, build_execute, build_parse, build_query

XFAIL_REASON = (
    "hang: After psycopg's `executemany`, or another pipeline that ends with Sync and Flush, an idle session can keep "
    "its backend and gets no notification until its next statement, and `max_backends` such sessions block all "
    "others."
)
DELIVERY_TIMEOUT_SECONDS = 5


def run_flushed_statement(client: WireClient) -> None:
    """Reads a statement's result before its Sync, and then sends Sync and Flush in one packet."""
    client.exchange_messages(build_parse("", "SELECT 1") + build_bind("") + build_execute() + FLUSH, b"C")
    assert client.exchange_messages(SYNC + FLUSH) == [(b"Z", b"I")]


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_listener_gets_notification_after_trailing_flush(cluster: Cluster) -> None:
    url = cluster.get_postgres_url()
    with WireClient(url) as listener, psycopg.connect(url, autocommit=True) as sender:
        listener.log_in()
        listener.exchange_messages(build_query("LISTEN jobs"))
        run_flushed_statement(listener)
        time.sleep(0.2)
        sender.execute("NOTIFY jobs")
        listener.socket.settimeout(DELIVERY_TIMEOUT_SECONDS)
        try:
            tags = [tag for tag, _ in listener.read_until(b"A")]
        except TimeoutError:
            tags = []
        assert tags == [b"A"], f"the idle listener has no notification after {DELIVERY_TIMEOUT_SECONDS} s"
