"""A metadata node whose catalog refuses every client must not be offered to load balancers or by `connect`."""

import urllib.error

import pytest

from harness import Cluster, wait_until
from harness.network import create_network
from harness.rotation import CATALOG_PATH

XFAIL_REASON = (
    "other: A standby metadata node that cannot reach the object store, and whose catalog therefore refuses every "
    "client, returns 200 on `/health`, and `waterline connect` can name it instead of the node that serves."
)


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


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_health_of_refusing_node(start_cluster) -> None:
    """metadata-0 is a standby that cannot reach the object store. metadata-1 is active."""
    # The default of 60 s only delays the refusal.
    cluster = start_cluster({"settings.max_staleness_seconds": 10}, metadata_services=2)
    cluster.query("CREATE TABLE orders (id int)")
    with create_network(cluster) as network:
        if wait_until(lambda: cluster.get_leader("metadata"), "an active metadata node") == "metadata-0":
            cluster.run_command("hand-over", "metadata-0")
        cluster.tier()
        network.set_blocked_links([("metadata-0", "object-store")])
        cluster.query("INSERT INTO orders VALUES (1)")
        wait_until(lambda: cluster.get_metrics("metadata-0")["waterline_analytics_lag_seconds"] > 20, "the lag")
        assert fetch_catalog_code(cluster, "metadata-0") == 503
        health_code = fetch_health_code(cluster, "metadata-0")
        network.heal()
    assert health_code == 503
