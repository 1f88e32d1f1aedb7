"""A log elects a leader when every member restarts, also if its last entry has removed a node."""

import time

from harness import Cluster, wait_until
from harness.standbys import delete_nodes, list_leader_members, replace_member, wait_for_log_nodes

REPLACED_NAME = "log-2"
MEMBER_NAMES = ["log-0", "log-1", "log-3"]
# Longer than the interval between folds, so that no earlier write causes a later entry.
IDLE_SECONDS = 5


def check_restart_after_replacement(start_cluster, has_later_commit: bool) -> None:
    cluster: Cluster = start_cluster({"log-3.standby": True}, log_nodes=4, page_servers=1, computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    cluster.tier()
    replace_member(cluster, REPLACED_NAME)
    delete_nodes(cluster, [REPLACED_NAME])
    if has_later_commit:
        cluster.query("UPDATE orders SET id = 1")
    time.sleep(IDLE_SECONDS)
    cluster.kill_node(*MEMBER_NAMES)
    cluster.restart_node(*MEMBER_NAMES, is_waiting=False)
    wait_for_log_nodes(cluster, MEMBER_NAMES)
    wait_until(lambda: list_leader_members(cluster) == MEMBER_NAMES, "a leader", 60)
    assert cluster.query("SELECT id FROM orders") == [(1,)]


def test_restart_of_idle_log(start_cluster) -> None:
    check_restart_after_replacement(start_cluster, has_later_commit=False)


def test_restart_after_later_commit_control(start_cluster) -> None:
    check_restart_after_replacement(start_cluster, has_later_commit=True)
