"""A metadata node whose catalog refuses every client must not be offered to load balancers or by `connect`."""

import urllib.error

from harness import Cluster, wait_until
from harness.network import create_network
from harness.rotation import CATALOG_PATH


def fetch_status_code(cluster: Cluster, address: str, path: str) -> int:
    try:
        cluster.send_request(address, path, cluster.get_config()["credentials"]["analytics_token"])
    except urllib.error.HTTPError as error:
        return error.code
    return 200


def fetch_health_code(cluster: Cluster, node_name: str) -> int:
    return fetch_status_code(cluster, cluster.get_node_config(node_name)["admin_address"], "/health")


def fetch_catalog_code(cluster: Cluster, node_name: str) -> int:
    return fetch_status_code(cluster, cluster.get_node_config(node_name)["catalog_address"], CATALOG_PATH)


def test_health_of_refusing_node(start_cluster) -> None:
    """metadata-0 is a standby that cannot reach the object store. metadata-1 is active."""
    # The default of 60 s only delays the refusal.
    cluster = start_cluster({"settings.max_staleness_seconds": 6}, metadata_services=2)
    cluster.query("CREATE TABLE orders (id int)")
    with create_network(cluster) as network:
        if wait_until(lambda: cluster.get_leader("metadata"), "an active metadata node") == "metadata-0":
            cluster.run_command("hand-over", "metadata-0")
        cluster.tier()
        network.set_blocked_links([("metadata-0", "object-store")])
        cluster.query("INSERT INTO orders VALUES (1)")
        wait_until(lambda: fetch_catalog_code(cluster, "metadata-0") == 503, "the catalog's refusal")
        wait_until(lambda: fetch_health_code(cluster, "metadata-0") == 503, "the refusing node's health check")
        address = cluster.get_node_config("metadata-1")["catalog_address"]
        wait_until(lambda: address in cluster.run_command("connect", "duckdb"), "the address of the serving node")
        wait_until(lambda: fetch_health_code(cluster, "metadata-1") == 200, "the serving node's health check")
        network.heal()
        wait_until(lambda: fetch_health_code(cluster, "metadata-0") == 200, "the recovery")
        wait_until(lambda: not cluster.get_status()["problems"], "a healthy status")
