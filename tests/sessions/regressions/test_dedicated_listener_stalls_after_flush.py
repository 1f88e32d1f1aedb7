"""With `backend_pool_size = 0`, an idle listener gets its notifications after a message that has no reply."""

import time

import psycopg

from harness.wire import FLUSH, WireClient, build_query

DELIVERY_TIMEOUT_SECONDS = 60


def test_listener_gets_notification_after_flush(start_cluster) -> None:
    url = start_cluster({"settings.backend_pool_size": 0}, computes=1).get_postgres_url()
    with WireClient(url) as listener, psycopg.connect(url, autocommit=True) as sender:
        listener.log_in()
        listener.exchange_messages(build_query("LISTEN jobs"))
        listener.socket.sendall(FLUSH)
        time.sleep(0.5)
        sender.execute("NOTIFY jobs")
        listener.socket.settimeout(DELIVERY_TIMEOUT_SECONDS)
        try:
            tags = [tag for tag, _ in listener.read_until(b"A")]
        except TimeoutError:
            tags = []
        assert tags == [b"A"], f"the idle listener has no notification after {DELIVERY_TIMEOUT_SECONDS} s"
