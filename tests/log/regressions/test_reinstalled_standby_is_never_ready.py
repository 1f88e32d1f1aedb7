"""A log node that a standby has replaced becomes the next standby, also if it returns with an empty directory."""

from harness import Cluster, CommandError
from harness.standbys import replace_member


def list_problems_after_return(start_cluster, loses_disk: bool) -> list[str]:
    cluster: Cluster = start_cluster({"log-3.standby": True}, log_nodes=4, page_servers=1, computes=1)
    cluster.query("CREATE TABLE events (id int PRIMARY KEY)")
    cluster.tier()
    replace_member(cluster, "log-2")
    if loses_disk:
        cluster.delete_node_data("log-2")
    cluster.restart_node("log-2", is_waiting=False)
    cluster.query("INSERT INTO events VALUES (1)")
    try:
        cluster.run_command("status", "--wait=60")
    except CommandError:
        return list(cluster.get_status()["problems"])
    return []


def test_replaced_node_with_an_empty_directory_becomes_ready(start_cluster) -> None:
    assert list_problems_after_return(start_cluster, loses_disk=True) == []


def test_replaced_node_with_its_directory_becomes_ready_control(start_cluster) -> None:
    assert list_problems_after_return(start_cluster, loses_disk=False) == []
