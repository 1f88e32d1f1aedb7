"""A replaced cluster whose nodes reach the bucket must acknowledge no commit when its log nodes start one by one."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness import Cluster
from harness.restore import create_replacement
from operations.regressions.test_replaced_cluster_resumes_and_commits import (
    CLIENT_COUNT,
    STORE_LATENCY_MS,
    commit_transaction,
)


def count_acknowledged_commits(old: Cluster, directory: Path, start_interval_seconds: int) -> int:
    """Restores while the log is down. The last log node starts `start_interval_seconds` after the others."""
    old.query("CREATE TABLE orders (id int PRIMARY KEY)")
    old.tier()
    with ExitStack() as stack, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        connections = [stack.enter_context(old.connect_postgres(index % 2)) for index in range(CLIENT_COUNT)]
        for order_id, connection in enumerate(connections):
            connection.execute(f"BEGIN; INSERT INTO orders VALUES ({order_id})")
        paused_names = set(old.get_node_names()) - {"object-store", *old.get_node_names("log")}
        old.kill_node(*old.get_node_names("log"))
        old.pause_node(*paused_names)
        log_directories = [old.directory / name for name in old.get_node_names("log")]
        for path in log_directories:
            path.rename(path.with_suffix(".backup"))
        with create_replacement(old, directory) as new:
            new.run_command("restore")
        for path in log_directories:
            path.with_suffix(".backup").rename(path)
        old.set_object_store_faults({"latency": {"base_ms": STORE_LATENCY_MS}})
        results = executor.map(commit_transaction, connections)
        old.restart_node("log-0", "log-1", is_waiting=False)
        time.sleep(start_interval_seconds)
        old.restart_node("log-2", is_waiting=False)
        old.resume_node(*paused_names)
        return sum(results)


def test_last_log_node_starts_late(start_cluster, tmp_path: Path):
    assert count_acknowledged_commits(start_cluster(computes=2), tmp_path, start_interval_seconds=7) == 0


def test_log_nodes_start_together_control(start_cluster, tmp_path: Path):
    assert count_acknowledged_commits(start_cluster(computes=2), tmp_path, start_interval_seconds=0) == 0
