"""A restore in place whose command is repeated for one log node must give a cluster that starts."""

import time
from contextlib import suppress

from harness import Cluster, CommandError

START_TIMEOUT_SECONDS = 30


def restore_log_nodes(cluster: Cluster, node_names: list[str]) -> None:
    """Runs `restore --log-node` on an empty directory for each of `node_names`, and starts the cluster."""
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    cluster.tier()
    cluster.stop()
    started_names = [name for name in cluster.get_node_names() if name != "object-store"]
    for name in started_names:
        cluster.delete_node_data(name)
    outputs = set()
    for name in node_names:
        with suppress(FileNotFoundError):
            cluster.delete_node_data(name)
        outputs.add(cluster.run_command("restore", "--log-node", name).splitlines()[0])
    assert len(outputs) == 1
    cluster.restart_node(*started_names, is_waiting=False)
    time.sleep(1)
    with suppress(CommandError):
        cluster.run_command("status", f"--wait={START_TIMEOUT_SECONDS}")
    assert [problem for problem in cluster.get_status()["problems"] if problem.startswith("log-")] == []
    assert cluster.query("SELECT id FROM orders") == [(1,)]


def test_abandoned_restore_is_repeated_in_another_order(start_cluster):
    restore_log_nodes(start_cluster(computes=1), ["log-1", "log-2", "log-0", "log-1", "log-2"])


def test_restore_is_repeated_for_the_last_node(start_cluster):
    restore_log_nodes(start_cluster(computes=1), ["log-0", "log-1", "log-2", "log-2"])


def test_restore_is_repeated_for_the_first_node_control(start_cluster):
    restore_log_nodes(start_cluster(computes=1), ["log-0", "log-0", "log-1", "log-2"])
