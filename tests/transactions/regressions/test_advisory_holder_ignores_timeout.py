"""`statement_timeout` must end a query that waits for the log to confirm its session's advisory locks."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from harness.wire import SYNC, WireClient, build_query
from sessions.test_refused_batches import build_call, run_batch

# The query begins before the outage of the log, and ends in it.
QUERY = "SELECT pg_sleep(6)"


@pytest.mark.parametrize("batch", [build_query(QUERY), build_call(QUERY) + SYNC], ids=["simple", "extended"])
def test_query_of_lock_holder_times_out_in_log_outage(cluster: Cluster, batch: bytes):
    paused_nodes = cluster.get_node_names("log")[:2]
    with WireClient(cluster.get_postgres_url()) as client, ThreadPoolExecutor() as executor:
        client.log_in()
        run_batch(client, build_query("SET statement_timeout = '10s'; SELECT pg_advisory_lock(1)"))
        reply = executor.submit(run_batch, client, batch)
        sleep_query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_until(lambda: cluster.query(sleep_query), "the start of the query")
        cluster.pause_node(*paused_nodes)
        try:
            assert reply.result()[-2:] == ["57014", "I"]
        finally:
            cluster.resume_node(*paused_nodes)


def test_timer_ends_with_the_query(cluster: Cluster):
    with cluster.connect_postgres() as connection:
        connection.execute("SET LOCAL statement_timeout = '5s'; SELECT pg_advisory_lock(1)")
        assert connection.execute(QUERY).statusmessage == "SELECT 1"
