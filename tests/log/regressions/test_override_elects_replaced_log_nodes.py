"""`waterline log accept-data-loss-risk` loses nothing if a running member of the log has its current disk."""

import time

import pytest

from harness import Cluster, CommandError
from harness.standbys import delete_nodes, list_leader_members, replace_member, wait_for_log_nodes

ROW_COUNT = 100
REPLACED_NAMES = ["log-2", "log-1"]
MEMBER_NAMES = ["log-0", "log-3", "log-4"]


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    """A cluster whose log nodes are all down. Only the members have the orders."""
    settings = {"log-3.standby": True, "log-4.standby": True}
    cluster: Cluster = start_cluster(settings, log_nodes=5, page_servers=1, computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.tier()
    for node_name in REPLACED_NAMES:
        replace_member(cluster, node_name)
    assert list_leader_members(cluster) == MEMBER_NAMES
    with cluster.connect_postgres() as connection:
        for order_id in range(ROW_COUNT):
            connection.execute("INSERT INTO orders VALUES (%s)", [order_id])
    cluster.kill_node(*MEMBER_NAMES)
    return cluster


def start_log_nodes(cluster: Cluster, node_names: list[str]) -> None:
    cluster.restart_node(*node_names, is_waiting=False)
    wait_for_log_nodes(cluster, node_names)


def check_override_keeps_orders(cluster: Cluster) -> None:
    cluster.run_command("log accept-data-loss-risk")
    # A wrong election could still follow the right one.
    time.sleep(3)
    assert cluster.query("SELECT count(*) FROM orders") == [(ROW_COUNT,)]
    assert {"log-0", "log-3"} <= set(list_leader_members(cluster))


def test_override_keeps_commits_beside_running_replaced_nodes(cluster: Cluster) -> None:
    cluster.delete_node_data("log-1")
    start_log_nodes(cluster, ["log-3", *REPLACED_NAMES])
    with pytest.raises(CommandError, match="only 1 of 3 log nodes answer; start a majority of log-0, log-3, log-4"):
        cluster.run_command("log accept-data-loss-risk")
    start_log_nodes(cluster, ["log-0"])
    check_override_keeps_orders(cluster)


def test_override_does_not_elect_an_emptied_member(cluster: Cluster) -> None:
    """By the configuration, which is all that it has, log-0 is the only member."""
    delete_nodes(cluster, REPLACED_NAMES)
    cluster.delete_node_data("log-0")
    start_log_nodes(cluster, ["log-0", "log-3"])
    check_override_keeps_orders(cluster)
