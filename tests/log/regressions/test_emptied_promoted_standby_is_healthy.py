"""`status --wait` must fail while a member has no copy of the log, also if it is configured as a standby."""

import pytest

from harness import Cluster, CommandError, wait_until
from harness.network import create_network
from harness.standbys import delete_nodes, list_leader_members, replace_member, wait_for_log_nodes


def check_status_reports_empty_member(start_cluster, node_name: str) -> None:
    cluster: Cluster = start_cluster({"log-3.standby": True}, log_nodes=4, page_servers=1, computes=1)
    with create_network(cluster) as network:
        replace_member(cluster, "log-0")
        delete_nodes(cluster, ["log-0"])
        cluster.run_command("status", "--wait", 120)

        cluster.kill_node(node_name)
        cluster.delete_node_data(node_name)
        # The blocked links keep `node_name` from copying the log.
        links = network.list_links(node_name)
        network.set_blocked_links([link for link in links if all(name.startswith("log-") for name in link)])
        cluster.restart_node(node_name, is_waiting=False)
        wait_for_log_nodes(cluster, [node_name])
        wait_until(lambda: node_name in list_leader_members(cluster), f"a leader with the member {node_name}")
        with pytest.raises(CommandError):
            cluster.run_command("status", "--wait", 5)


def test_status_reports_emptied_promoted_standby(start_cluster) -> None:
    check_status_reports_empty_member(start_cluster, "log-3")


def test_status_reports_emptied_initial_member_control(start_cluster) -> None:
    check_status_reports_empty_member(start_cluster, "log-2")
