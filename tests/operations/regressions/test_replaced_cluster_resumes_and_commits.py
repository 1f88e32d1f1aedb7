"""A replaced cluster whose nodes reach the bucket must acknowledge no commit when it resumes from a pause."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg

from harness import Cluster
from harness.restore import list_log_followers, replace_cluster

CLIENT_COUNT = 8
STORE_LATENCY_MS = 500


def commit_transaction(connection: psycopg.Connection) -> bool:
    """Returns whether the commit was acknowledged."""
    try:
        connection.execute("COMMIT")
    except psycopg.Error:
        return False
    return True


def check_commits_are_refused(old: Cluster, directory: Path, paused_names: list[str]) -> None:
    old.query("CREATE TABLE orders (id int PRIMARY KEY)")
    old.tier()
    with ExitStack() as stack, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        connections = [stack.enter_context(old.connect_postgres(index % 2)) for index in range(CLIENT_COUNT)]
        for order_id, connection in enumerate(connections):
            connection.execute(f"BEGIN; INSERT INTO orders VALUES ({order_id})")
        followers = list_log_followers(old)
        if paused_names:
            old.pause_node(*paused_names)
        replace_cluster(old, directory, followers)
        old.set_object_store_faults({"latency": {"base_ms": STORE_LATENCY_MS}})
        results = executor.map(commit_transaction, connections)
        time.sleep(1)
        if paused_names:
            old.resume_node(*set(paused_names) - set(followers))
        assert sum(results) == 0, "the replaced cluster acknowledged commits that were sent after the restore"


def test_cluster_that_resumes_acknowledges_nothing(start_cluster, tmp_path: Path):
    old = start_cluster(computes=2)
    check_commits_are_refused(old, tmp_path, [name for name in old.get_node_names() if name != "object-store"])


def test_running_cluster_acknowledges_nothing_control(start_cluster, tmp_path: Path):
    check_commits_are_refused(start_cluster(computes=2), tmp_path, [])
