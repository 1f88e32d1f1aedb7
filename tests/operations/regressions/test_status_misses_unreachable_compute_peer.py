"""If compute nodes cannot reach each other, so that DDL fails unrelated transactions, `status` must say so."""

from harness import Cluster, wait_until
from harness.network import create_network
from operations.regressions.test_status_misses_node_without_object_store import wait_for_problem


def test_compute_nodes_cannot_reach_each_other(cluster: Cluster) -> None:
    with create_network(cluster) as network:
        network.set_blocked_links([("compute-0", "compute-1"), ("compute-1", "compute-0")])
        wait_for_problem(cluster, "compute-0 cannot connect to compute-1")
        wait_for_problem(cluster, "compute-1 cannot connect to compute-0")
        assert cluster.get_metrics("compute-0")["waterline_compute_unreachable_peers"] == 1
        network.heal()
        wait_until(lambda: not cluster.get_status()["problems"], "a healthy status")
