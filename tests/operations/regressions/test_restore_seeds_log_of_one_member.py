"""After a restore, a cluster with three log nodes must survive the loss of one, or say that it cannot."""

import pytest

from harness import Cluster, CommandError, wait_until
from harness.standbys import delete_nodes, replace_member

REPLACED_NAMES = ["log-2", "log-1"]


def test_restored_log_survives_loss_of_one_node(start_cluster) -> None:
    settings = {"log-3.standby": True, "log-4.standby": True}
    cluster: Cluster = start_cluster(settings, log_nodes=5, page_servers=1, computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    for node_name in REPLACED_NAMES:
        replace_member(cluster, node_name)
    delete_nodes(cluster, REPLACED_NAMES)
    cluster.tier()
    cluster.stop()
    for node_name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.delete_node_data(node_name)
    with pytest.raises(CommandError, match=r"1 instead of 3 members.*`standby = true` from 2 of log-3, log-4"):
        cluster.run_command("restore")
    cluster.replace_config(cluster.config_path.read_text().replace("standby = true", ""))
    cluster.run_command("restore")
    cluster.start()

    # Without a fold, only the log nodes' disks have the commit.
    cluster.kill_node("transcoder-0")
    cluster.query("INSERT INTO orders VALUES (2)")
    cluster.kill_node("log-0")
    cluster.delete_node_data("log-0")
    assert cluster.query("SELECT id FROM orders ORDER BY id") == [(1,), (2,)]


def test_status_reports_a_log_of_two_beside_a_standby(start_cluster) -> None:
    cluster: Cluster = start_cluster({"log-3.standby": True}, log_nodes=4, page_servers=1, computes=1)
    cluster.run_command("log remove", "log-2")
    wait_until(lambda: "only 2 of its nodes as members" in str(cluster.get_status()["problems"]), "the problem")
    cluster.run_command("log add", "log-3")
    cluster.run_command("status", "--wait=60")
