"""A cancel request or `statement_timeout` must end a statement that waits while the log has no majority."""

import threading
import time

import psycopg
import pytest

from harness import Cluster

OUTAGE_SECONDS = 3


def run_delete_during_outage(cluster: Cluster, trigger: str, delay_seconds: float) -> str | None:
    """Sends the DELETE `delay_seconds` after the outage's start. Returns its SQLSTATE, or its tag if it commits."""
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    paused_nodes = cluster.get_node_names("log")[:2]
    with cluster.connect_postgres() as connection:
        if trigger == "statement_timeout":
            connection.execute("SET statement_timeout = 300")
        cluster.pause_node(*paused_nodes)
        time.sleep(delay_seconds)
        timers = [threading.Timer(OUTAGE_SECONDS, cluster.resume_node, paused_nodes)]
        timers += [threading.Timer(1, connection.cancel_safe)] if trigger == "cancel request" else []
        for timer in timers:
            timer.start()
        try:
            return connection.execute("DELETE FROM orders").statusmessage
        except psycopg.Error as error:
            return error.sqlstate
        finally:
            for timer in timers:
                timer.join()


@pytest.mark.parametrize("trigger", ["cancel request", "statement_timeout"])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_waiting_statement_is_canceled(cluster: Cluster, trigger):
    assert run_delete_during_outage(cluster, trigger, delay_seconds=1) == "57014"


@pytest.mark.parametrize("trigger", ["cancel request", "statement_timeout"])
def test_waiting_statement_is_canceled_control(cluster: Cluster, trigger):
    """The node's catalog lease of 500 ms has not expired yet."""
    assert run_delete_during_outage(cluster, trigger, delay_seconds=0) == "57014"
