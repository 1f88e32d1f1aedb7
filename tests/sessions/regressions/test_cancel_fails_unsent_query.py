"""As in PostgreSQL, a cancel request has no effect on a statement that the client has yet to send completely."""

import time

import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres
from harness.wire import SYNC, WireClient, build_query
from sessions.regressions.test_cancel_lost_in_pipeline import send_cancel_request
from sessions.test_refused_batches import LONG_COMMENT, build_call, run_batch

XFAIL_REASON = (
    "other: A cancel request fails a query of over 1 MB that the client is still sending. PostgreSQL ignores that "
    "request."
)
LONG_QUERY = f"SELECT 1 {LONG_COMMENT}"


def check_request_is_ignored(url: str) -> None:
    with WireClient(url) as client:
        key_data = dict(client.log_in())[b"K"]
        # A pinned session does not wait in a queue, where the request would apply.
        run_batch(client, build_query("PREPARE pin AS SELECT"))
        for batch in (build_query(LONG_QUERY), build_call(LONG_QUERY) + SYNC):
            client.socket.sendall(batch[:-1000])
            time.sleep(2)
            send_cancel_request(client, key_data)
            time.sleep(2)
            assert run_batch(client, batch[-1000:]) == ["1", "SELECT 1", "I"]


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
def test_request_during_partly_sent_query_is_ignored(cluster: Cluster):
    check_request_is_ignored(cluster.get_postgres_url())


def test_request_during_partly_sent_query_is_ignored_control():
    with run_stock_postgres() as url:
        check_request_is_ignored(url)
