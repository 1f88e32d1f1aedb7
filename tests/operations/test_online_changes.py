"""Nodes are added, removed and restarted while the fault test's clients run and their history is checked."""

from contextlib import ExitStack

from faults.recorder import record_history
from faults.runner import CLUSTER_OPTIONS, CLUSTER_SETTINGS
from harness import reserve_ports, wait_until


def test_cluster_grows_and_shrinks_without_breaking_a_promise(start_cluster):
    cluster = start_cluster(CLUSTER_SETTINGS, page_servers=2, **CLUSTER_OPTIONS)
    with reserve_ports() as port, record_history(cluster) as recorder, ExitStack() as removed_nodes:
        for index, name in enumerate(["log-3", "log-4", "pageserver-2", "compactor-1", "compute-2"]):
            role = name.split("-")[0]
            cluster.add_node(name, role, port + 2 * index)
            if role == "log":
                cluster.run_command("log add", name)
            recorder.wait_for_full_service()
        assert cluster.query("SELECT sum(balance) FROM accounts", compute_index=2) == [(0,)]

        cluster.run_command("log remove", "log-0")
        for name in ("log-0", "pageserver-0", "compactor-0", "compute-2"):
            removed_nodes.callback(cluster.remove_node(name).terminate)
        wait_until(lambda: cluster.count_replicas() == {"pageserver-1": 256, "pageserver-2": 256}, "shards to move")
        removed_nodes.close()

        for name in cluster.get_node_names("log", "pageserver", "transcoder", "metadata"):
            recorder.wait_for_full_service()
            cluster.run_command("hand-over", name)
            cluster.restart_node(name)
    assert all(transfer.outcome != "unknown" for transfer in recorder.history.transfers)
