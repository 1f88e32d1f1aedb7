"""A running page server that has handed over its locks must still replace an owner that dies."""

import time

from harness import Cluster

ROW_COUNT = 1000
MAX_FAILOVER_SECONDS = 15


def run_failover(cluster: Cluster, restarts_node: bool) -> None:
    cluster.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    cluster.query(f"INSERT INTO accounts SELECT generate_series(1, {ROW_COUNT}), 0")
    cluster.run_command("hand-over", "pageserver-1")
    if restarts_node:
        cluster.restart_node("pageserver-1")
    assert cluster.is_healthy()

    cluster.kill_node("pageserver-0")
    start_time = time.monotonic()
    cluster.query("UPDATE accounts SET balance = balance + 1")
    assert time.monotonic() - start_time < MAX_FAILOVER_SECONDS


def test_failover_after_a_hand_over(cluster: Cluster) -> None:
    run_failover(cluster, restarts_node=False)


def test_failover_after_a_hand_over_and_a_restart_control(cluster: Cluster) -> None:
    run_failover(cluster, restarts_node=True)
