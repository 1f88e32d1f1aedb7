"""`status` must name each node that cannot reach the object store, and `/health` must steer clients to the others."""

from harness import Cluster, wait_until
from harness.network import create_network
from operations.regressions.test_refusing_catalog_is_healthy import fetch_health_code


def wait_for_problem(cluster: Cluster, text: str) -> None:
    wait_until(lambda: any(text in problem for problem in cluster.get_status()["problems"]), f"the problem {text!r}")


def test_nodes_without_object_store(cluster: Cluster) -> None:
    with create_network(cluster) as network:
        names = ["compactor-0", "pageserver-0", "query-0", "compute-0"]
        network.set_blocked_links([(name, "object-store") for name in names])
        names.sort(key=[node["name"] for node in cluster.get_config()["node"]].index)
        wait_for_problem(cluster, f"does not serve {', '.join(names)}, so cold reads fail there. ")
        wait_until(lambda: fetch_health_code(cluster, "compute-0") == 503, "the health check of compute-0")
        # No other query server could take its clients.
        wait_until(lambda: fetch_health_code(cluster, "query-0") == 200, "the health check of query-0")
        network.heal()
        wait_until(lambda: not cluster.get_status()["problems"], "a healthy status")
        wait_until(lambda: fetch_health_code(cluster, "compute-0") == 200, "the recovery of compute-0")
