"""A replaced cluster whose nodes reach the bucket must acknowledge no commit when it resumes from a pause."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg

from harness import Cluster
from regressions.test_fenced_cluster_reads import restore_on_other_machines

CLIENT_COUNT = 8
# Well below the 2 s that the restore allows for a request to the bucket.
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
        if paused_names:
            old.pause_node(*paused_names)
        restore_on_other_machines(old, directory)
        # Every running node polls the replacement marker several times.
        time.sleep(3)
        old.set_object_store_faults({"latency": {"base_ms": STORE_LATENCY_MS}})
        results = executor.map(commit_transaction, connections)
        time.sleep(1)
        if paused_names:
            old.resume_node(*paused_names)
        assert sum(results) == 0, "the replaced cluster acknowledged commits that were sent after the restore"


def test_cluster_that_resumes_acknowledges_nothing(start_cluster, tmp_path: Path):
    old = start_cluster(computes=2)
    check_commits_are_refused(old, tmp_path, [name for name in old.get_node_names() if name != "object-store"])


def test_running_cluster_acknowledges_nothing_control(start_cluster, tmp_path: Path):
    check_commits_are_refused(start_cluster(computes=2), tmp_path, [])
