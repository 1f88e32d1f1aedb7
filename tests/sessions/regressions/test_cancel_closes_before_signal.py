"""A cancel request whose connection has closed does not cancel the client's next statement."""

import pytest

from harness.wire import WireClient, build_query
from sessions.regressions.test_cancel_lost_in_pipeline import send_cancel_request
from sessions.test_refused_batches import run_batch

REQUEST_COUNT = 20


@pytest.mark.parametrize("pool_size", [0, 8], ids=["dedicated", "pooled"])
def test_next_statement_is_not_canceled(start_cluster, pool_size: int) -> None:
    cluster = start_cluster({"settings.backend_pool_size": pool_size}, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        key_data = dict(client.log_in())[b"K"]
        for _ in range(REQUEST_COUNT):
            send_cancel_request(client, key_data)
            assert run_batch(client, build_query("SELECT 1 FROM pg_sleep(0.05)")) == ["1", "SELECT 1", "I"]
