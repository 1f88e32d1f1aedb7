"""A removed log node that restarts before it is deleted from the configuration reports that it is not a member."""

import time

from harness import Cluster, wait_until


def check_removed_node(cluster: Cluster, is_restarted: bool) -> None:
    leader_name = wait_until(cluster.get_leader, "a log leader")
    node_name = next(name for name in cluster.get_node_names("log") if name != leader_name)
    cluster.run_command("log remove", node_name)
    time.sleep(2)
    if is_restarted:
        cluster.restart_node(node_name, is_waiting=False)
    time.sleep(10)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    [problem] = cluster.get_status()["problems"]
    assert f"{node_name} is not a member of the log" in problem


def test_removed_node_after_restart(start_cluster):
    check_removed_node(start_cluster(computes=1, log_nodes=5), is_restarted=True)


def test_removed_node_without_restart_control(start_cluster):
    check_removed_node(start_cluster(computes=1, log_nodes=5), is_restarted=False)
