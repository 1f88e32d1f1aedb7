"""While no page server answers, a query must fail with 58000 about one `retry_timeout_ms` after its first attempt."""

import time

import psycopg
import pytest

from harness import Cluster

# The default retry_timeout_ms of 30 s, two probe timeouts, and a margin for a busy machine.
MAX_DURATION_SECONDS = 50


def check_failure_time(cluster: Cluster, is_paused: bool) -> None:
    cluster.query("CREATE TABLE orders AS SELECT generate_series(1, 500) AS id")
    node_names = cluster.get_node_names("pageserver")
    with cluster.connect_postgres() as connection:
        (cluster.pause_node if is_paused else cluster.kill_node)(*node_names)
        try:
            start_time = time.monotonic()
            with pytest.raises(psycopg.errors.SystemError):
                connection.execute("SELECT sum(id) FROM orders")
            assert time.monotonic() - start_time < MAX_DURATION_SECONDS
        finally:
            if is_paused:
                cluster.resume_node(*node_names)


def test_paused_page_servers(start_cluster) -> None:
    check_failure_time(start_cluster(computes=1), is_paused=True)


def test_killed_page_servers_control(start_cluster) -> None:
    check_failure_time(start_cluster(computes=1), is_paused=False)
