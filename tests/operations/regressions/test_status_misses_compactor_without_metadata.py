"""`status` must name a node that keeps a purge from finishing because it cannot reach the metadata service."""

import pytest

from harness import Cluster, CommandError, wait_until
from harness.network import create_network

REPORT_TIMEOUT_SECONDS = 60


def check_status_names_node(start_cluster, node_name: str) -> None:
    cluster: Cluster = start_cluster({"settings.retry_timeout_ms": 5000}, log_nodes=1, page_servers=1, computes=1)
    with create_network(cluster) as network:
        cluster.query("CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1), (2)")
        cluster.tier()
        network.set_blocked_links([(node_name, "metadata-0")])
        cluster.query("DELETE FROM customers WHERE id = 1")
        with pytest.raises(CommandError, match="the purge is still running"):
            cluster.run_command("purge", "customers", "--timeout", 3)

        def is_reported() -> bool:
            return any(node_name in problem for problem in cluster.get_status()["problems"])

        wait_until(is_reported, f"a problem that names {node_name}", REPORT_TIMEOUT_SECONDS)
        network.heal()
        cluster.run_command("purge", "customers", "--timeout", 120)
        cluster.run_command("status", "--wait", 120)


def test_status_names_compactor(start_cluster) -> None:
    check_status_names_node(start_cluster, "compactor-0")


def test_status_names_transcoder_control(start_cluster) -> None:
    check_status_names_node(start_cluster, "transcoder-0")
