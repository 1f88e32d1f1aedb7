"""`waterline log accept-data-loss-risk` must be refused if no running node is a member by the bucket's registry."""

import pytest

from harness import Cluster, CommandError
from harness.standbys import list_leader_members, replace_member, wait_for_log_nodes

ROW_COUNT = 100
REPLACED_NAMES = ["log-0", "log-1"]
MEMBER_NAMES = ["log-2", "log-3", "log-4"]


@pytest.mark.parametrize("is_emptied", [True, False], ids=["empty_directory", "own_directory_control"])
def test_override_beside_stopped_members(start_cluster, is_emptied: bool) -> None:
    settings = {"log-3.standby": True, "log-4.standby": True}
    cluster: Cluster = start_cluster(settings, log_nodes=5, page_servers=1, computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    for name in REPLACED_NAMES:
        replace_member(cluster, name)
    assert list_leader_members(cluster) == MEMBER_NAMES
    cluster.query("INSERT INTO orders VALUES (1)")
    cluster.tier()
    # Keeps the other rows above the watermark.
    cluster.kill_node("transcoder-0")
    cluster.query(f"INSERT INTO orders SELECT generate_series(2, {ROW_COUNT})")
    cluster.kill_node(*MEMBER_NAMES)
    if is_emptied:
        cluster.delete_node_data("log-1")
    cluster.restart_node(*REPLACED_NAMES, "transcoder-0", is_waiting=False)
    wait_for_log_nodes(cluster, REPLACED_NAMES)
    with pytest.raises(CommandError, match="start a majority of") as failure:
        cluster.run_command("log accept-data-loss-risk")
    assert not is_emptied or ", ".join(MEMBER_NAMES) in str(failure.value)
    cluster.restart_node(*MEMBER_NAMES)
    assert cluster.query("SELECT count(*) FROM orders") == [(ROW_COUNT,)]
