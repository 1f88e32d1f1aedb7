"""A log node that `waterline log remove` has removed says so in its status."""

import pytest

from harness import Cluster, CommandError, wait_until


@pytest.mark.parametrize("is_running", [True, False])
def test_removed_node_reports_that_it_is_not_a_member(start_cluster, is_running: bool) -> None:
    cluster: Cluster = start_cluster(computes=1, page_servers=1)
    leader = wait_until(cluster.get_leader, "a log leader")
    name = next(name for name in cluster.get_node_names("log") if name != leader)
    if not is_running:
        cluster.kill_node(name)
    cluster.run_command("log remove", name)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    if not is_running:
        cluster.restart_node(name, is_waiting=False)

    def get_problem() -> str:
        return cluster.get_node_status(name).get("problem") or ""

    wait_until(lambda: "is not a member" in get_problem(), "the report of the removal", 30)
    cluster.run_command("log add", name)
    wait_until(lambda: not get_problem(), "the node to rejoin")


def test_removed_node_does_not_count_toward_an_override(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1, page_servers=1)
    leader = wait_until(cluster.get_leader, "a log leader")
    removed, remaining = (name for name in cluster.get_node_names("log") if name != leader)
    cluster.run_command("log remove", removed)
    wait_until(lambda: "is not a member" in (cluster.get_node_status(removed).get("problem") or ""))
    cluster.kill_node(leader)
    wait_until(lambda: "writes wait" in (cluster.get_node_status(remaining).get("problem") or ""))
    with pytest.raises(CommandError, match="only 1 of 2 log nodes answer"):
        cluster.run_command("log accept-data-loss-risk")
