"""`waterline log add` makes a running node a member again after `waterline log remove`, as `status` advises."""

import time

from harness import wait_until


def check_addition(start_cluster, is_directory_emptied: bool) -> None:
    cluster = start_cluster(computes=1)
    leader = wait_until(cluster.get_leader, "a log leader")
    node_name = next(name for name in cluster.get_node_names("log") if name != leader)
    cluster.run_command("log remove", node_name)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    time.sleep(3)
    wait_until(lambda: "add it with `waterline log add`" in str(cluster.get_status()["problems"]), "the problem", 30)
    if is_directory_emptied:
        cluster.kill_node(node_name)
        cluster.delete_node_data(node_name)
        cluster.restart_node(node_name, is_waiting=False)
    cluster.run_command("log add", node_name)
    cluster.run_command("status", "--wait=30")


def test_removed_node_is_added_again(start_cluster):
    check_addition(start_cluster, is_directory_emptied=False)


def test_removed_node_with_an_empty_directory_control(start_cluster):
    check_addition(start_cluster, is_directory_emptied=True)
