"""An outage that fails an extended-protocol statement in a transaction block produces a single error."""

from contextlib import closing

import psycopg
import pytest

from harness.wire import FLUSH, SYNC, WireClient, build_query, parse_error
from sessions.failed_batches import suspend_catalog_lease
from sessions.test_refused_batches import build_call, run_batch

# On a pooled backend, the Flush makes the batch streamed.
CLUSTER_SETTINGS = {"pooled": {}, "dedicated": {"settings.backend_pool_size": 0}}
# PREPARE pins the session, so that it needs no other backend in the outage.
SESSION_SETUP = "PREPARE one AS SELECT 1; SET statement_timeout = 500"


@pytest.mark.parametrize("settings", CLUSTER_SETTINGS.values(), ids=CLUSTER_SETTINGS.keys())
def test_block_gets_single_error(start_cluster, settings) -> None:
    cluster = start_cluster(settings, computes=1)
    with WireClient(cluster.get_postgres_url()) as client, closing(cluster.connect_postgres()) as connection:
        client.log_in()
        run_batch(client, build_query(SESSION_SETUP))
        connection.execute(SESSION_SETUP)
        with suspend_catalog_lease(cluster):
            # The first batch is a control outside a block.
            for begin in (b"", build_call("BEGIN")):
                messages = client.exchange_messages(begin + build_call("SELECT now()") + FLUSH, b"E")
                messages += client.exchange_messages(SYNC)
                assert [parse_error(body)["C"] for tag, body in messages if tag == b"E"] == ["57014"]
            with pytest.raises(psycopg.errors.QueryCanceled), connection.pipeline():
                connection.execute("BEGIN")
                connection.execute("SELECT now()").fetchall()
        connection.rollback()
        assert connection.info.transaction_status == psycopg.pq.TransactionStatus.IDLE
