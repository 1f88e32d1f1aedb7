"""A compute node keeps the background workers that it needs under any `max_worker_processes` that it accepts."""

import time
from contextlib import ExitStack, closing

from harness import Cluster


def start_with_workers(start_cluster, worker_count: int) -> Cluster:
    return start_cluster({"compute.postgres_settings": [f"max_worker_processes = {worker_count}"]})


def check_restart(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.run_local("restart", "compute-0", "--timeout=15")
    assert cluster.query("TABLE orders") == [(1,)]


def check_catch_up_beside_parallel_queries(cluster: Cluster) -> None:
    with ExitStack() as stack:
        reader = stack.enter_context(closing(cluster.connect_postgres(1, options="-c statement_timeout=15s")))
        for _ in range(8):
            connection = stack.enter_context(closing(cluster.connect_postgres(1)))
            connection.execute("SET debug_parallel_query = on")
            connection.pgconn.send_query(b"SELECT pg_sleep(60)")
        time.sleep(1)
        cluster.pause_node("compute-1")
        cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
        cluster.resume_node("compute-1")
        try:
            assert reader.execute("TABLE orders").fetchall() == [(1,)]
        finally:
            print("problems:", cluster.get_status()["problems"])


def test_restart_with_four_workers(start_cluster):
    check_restart(start_with_workers(start_cluster, 4))


def test_parallel_queries_with_eight_workers(start_cluster):
    check_catch_up_beside_parallel_queries(start_with_workers(start_cluster, 8))


def test_restart_with_the_default_control(start_cluster):
    check_restart(start_with_workers(start_cluster, 24))


def test_parallel_queries_with_the_default_control(start_cluster):
    check_catch_up_beside_parallel_queries(start_with_workers(start_cluster, 24))
