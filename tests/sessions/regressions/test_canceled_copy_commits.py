"""A cancel request between the last row of a COPY and its CopyDone must fail the COPY."""

import time

from harness import Cluster
from harness.stock_postgres import run_stock_postgres
from harness.wire import WireClient, build_message, build_query
from sessions.regressions.test_cancel_lost_in_pipeline import send_cancel_request
from sessions.test_refused_batches import run_batch


def run_canceled_copy(url: str) -> list[str]:
    with WireClient(url) as client:
        key_data = dict(client.log_in())[b"K"]
        run_batch(client, build_query("CREATE TABLE orders (id int)"))
        client.exchange_messages(build_query("COPY orders FROM STDIN"), b"G")
        client.socket.sendall(build_message(b"d", b"1\n"))
        time.sleep(0.5)
        send_cancel_request(client, key_data)
        time.sleep(2)
        return run_batch(client, build_message(b"c"))


def test_copy_is_canceled(cluster: Cluster):
    assert run_canceled_copy(cluster.get_postgres_url()) == ["57014", "I"]


def test_copy_is_canceled_control():
    with run_stock_postgres() as url:
        assert run_canceled_copy(url) == ["57014", "I"]
