"""Running nodes must find the log after every log node of their initial configuration is replaced."""

import time

import psutil

from harness import Cluster, reserve_ports, wait_until

PAUSED_NODE_NAMES = ("compute-1", "transcoder-0")
# Above the 7 s after which a node reports that it cannot reach the log.
PROBE_FAILURE_SECONDS = 10


def replace_log_node(cluster: Cluster, old_name: str, port: int) -> None:
    new_name = f"new-{old_name}"
    cluster.add_node(new_name, "log", port)
    cluster.run_command("log add", new_name)
    cluster.run_command("log remove", old_name)
    process = cluster.remove_node(old_name)
    process.terminate()
    wait_until(
        lambda: not process.is_running() or process.status() == psutil.STATUS_ZOMBIE,
        f"the exit of {old_name}",
        ignored_errors=(psutil.NoSuchProcess,),
    )


def check_nodes_resume(start_cluster, replaced_count: int) -> None:
    with reserve_ports() as base_port:
        cluster = start_cluster()
        cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
        cluster.pause_node(*PAUSED_NODE_NAMES)
        for index in range(replaced_count):
            replace_log_node(cluster, f"log-{index}", base_port + 2 * index)
        cluster.resume_node(*PAUSED_NODE_NAMES)

        cluster.query("INSERT INTO orders VALUES (1)")
        cluster.run_command("tier", "--timeout=30")
        cluster.run_command("status", "--wait=30")
        assert cluster.query("TABLE orders", compute_index=1) == [(1,)]


def test_all_log_nodes_are_replaced(start_cluster):
    check_nodes_resume(start_cluster, replaced_count=3)


def test_one_log_node_remains_control(start_cluster):
    check_nodes_resume(start_cluster, replaced_count=2)


def check_replacement_without_faults(start_cluster, log_node_count: int) -> None:
    with reserve_ports() as base_port:
        cluster = start_cluster(log_nodes=log_node_count)
        cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
        cluster.tier()
        replace_log_node(cluster, "log-0", base_port)

        time.sleep(PROBE_FAILURE_SECONDS)
        cluster.run_command("status", "--wait=30")
        cluster.query("INSERT INTO orders VALUES (1)")
        cluster.run_command("tier", "--timeout=30")


def test_only_log_node_is_replaced(start_cluster):
    check_replacement_without_faults(start_cluster, log_node_count=1)


def test_one_of_three_log_nodes_is_replaced_control(start_cluster):
    check_replacement_without_faults(start_cluster, log_node_count=3)
