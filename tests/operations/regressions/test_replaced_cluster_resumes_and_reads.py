"""A replaced cluster whose nodes reach the bucket must answer no query when it resumes from a pause."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest

from harness import Cluster
from harness.restore import list_log_followers, replace_cluster
from operations.regressions.test_replaced_cluster_resumes_and_commits import STORE_LATENCY_MS

QUERIES = ["TABLE orders", "SELECT nextval('order_ids')"]


def check_query_is_refused(old: Cluster, directory: Path, paused_names: list[str]) -> None:
    old.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); CREATE SEQUENCE order_ids")
    old.tier()
    with ExitStack() as stack, ThreadPoolExecutor(len(QUERIES)) as executor:
        connections = {query: stack.enter_context(old.connect_postgres()) for query in QUERIES}
        for connection in connections.values():
            connection.execute("TABLE orders")
        followers = list_log_followers(old)
        if paused_names:
            old.pause_node(*paused_names)
        replace_cluster(old, directory, followers)
        old.set_object_store_faults({"latency": {"base_ms": STORE_LATENCY_MS}})
        results = [executor.submit(connection.execute, query) for query, connection in connections.items()]
        time.sleep(1)
        if paused_names:
            old.resume_node(*set(paused_names) - set(followers))
        for result in results:
            with pytest.raises(psycopg.Error):
                result.result()


def test_cluster_that_resumes_answers_nothing(start_cluster, tmp_path: Path):
    old = start_cluster(computes=1)
    check_query_is_refused(old, tmp_path, [name for name in old.get_node_names() if name != "object-store"])


def test_running_cluster_answers_nothing_control(start_cluster, tmp_path: Path):
    check_query_is_refused(start_cluster(computes=1), tmp_path, [])
