"""After the override, a member with an empty disk must not become the leader of a log of its own."""

import subprocess
import time

from harness import Cluster, wait_until
from harness.network import create_network
from harness.standbys import delete_nodes, list_leader_members, replace_member, wait_for_log_nodes

REPLACED_NAMES = ["log-2", "log-1"]
RUNNING_NAMES = ["log-0", "log-3"]
# Longer than the delay of the first election after an override.
PARTITION_SECONDS = 5


def check_override(start_cluster, blocked_links: list[tuple[str, str]]) -> None:
    settings = {"log-3.standby": True, "log-4.standby": True}
    cluster: Cluster = start_cluster(settings, log_nodes=5, page_servers=1, computes=1)
    for node_name in REPLACED_NAMES:
        replace_member(cluster, node_name)
    # log-0 is now the only log node of the configuration that is no standby.
    delete_nodes(cluster, REPLACED_NAMES)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    with create_network(cluster) as network:
        cluster.query("INSERT INTO orders VALUES (2)")
        cluster.kill_node(*RUNNING_NAMES, "log-4")
        cluster.delete_node_data("log-0")
        network.set_blocked_links(blocked_links)
        cluster.restart_node(*RUNNING_NAMES, is_waiting=False)
        wait_for_log_nodes(cluster, RUNNING_NAMES)
        with subprocess.Popen([cluster.binary, "log", "accept-data-loss-risk", "--dir", cluster.directory]) as command:
            try:
                time.sleep(PARTITION_SECONDS)
                network.heal()
                assert "log-3" in wait_until(lambda: list_leader_members(cluster), "a leader")
                assert command.wait(120) == 0
            finally:
                command.kill()
        assert cluster.query("SELECT id FROM orders ORDER BY id") == [(1,), (2,)]


def test_override_during_a_partition(start_cluster) -> None:
    check_override(start_cluster, [("log-0", "log-3"), ("log-3", "log-0")])


def test_override_starts_log_of_new_nodes(start_cluster) -> None:
    """Two of three log nodes run, and neither has ever had a log."""
    cluster: Cluster = start_cluster(page_servers=1, computes=1)
    cluster.stop()
    for node_name in cluster.get_node_names():
        cluster.delete_node_data(node_name)
    cluster.restart_node(*(name for name in cluster.get_node_names() if name != "log-2"), is_waiting=False)
    wait_for_log_nodes(cluster, ["log-0", "log-1"])
    cluster.run_command("log accept-data-loss-risk")
    wait_until(lambda: cluster.query("SELECT 1"), "the compute node")
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    assert cluster.query("TABLE orders") == [(1,)]
