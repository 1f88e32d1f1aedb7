"""A log elects a leader when every member restarts, also if they stopped just as a replacement ended."""

import pytest

from harness import Cluster, wait_until
from harness.fail_points import FailPoints
from harness.standbys import delete_nodes, list_leader_members, wait_for_log_nodes

REPLACED_NAME = "log-2"
MEMBER_NAMES = ["log-0", "log-1", "log-3"]


@pytest.mark.timeout(300, func_only=True)
def test_restart_during_removal(fail_points: FailPoints, start_cluster) -> None:
    """The leader pauses after the removal has committed, before any disk records that."""
    cluster: Cluster = start_cluster({"log-3.standby": True}, log_nodes=4, page_servers=1, computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    fail_points.enable_point("log_member_removal")
    cluster.kill_node(REPLACED_NAME)
    fail_points.wait_for_pause("log_member_removal")
    cluster.kill_node(*MEMBER_NAMES)
    delete_nodes(cluster, [REPLACED_NAME])
    cluster.restart_node(*MEMBER_NAMES, is_waiting=False)
    wait_for_log_nodes(cluster, MEMBER_NAMES)
    wait_until(lambda: list_leader_members(cluster) == MEMBER_NAMES, "a leader", 60)
    assert cluster.query("SELECT id FROM orders") == [(1,)]
