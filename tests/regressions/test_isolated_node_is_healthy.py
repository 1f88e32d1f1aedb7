"""`/health` and `waterline status` report a compute node that cannot reach the log."""

import time
import urllib.error

import psycopg
import pytest

from harness import Cluster
from harness.network import create_network


def get_health_code(cluster: Cluster, node_name: str) -> int:
    try:
        cluster.send_request(cluster.get_node_config(node_name)["admin_address"], "/health")
        return 200
    except urllib.error.HTTPError as error:
        return error.code


@pytest.mark.xfail(reason="known issue", strict=True)
def test_compute_node_without_the_log_is_reported(cluster):
    with create_network(cluster) as network:
        network.isolate_node("compute-1")
        time.sleep(20)
        with pytest.raises(psycopg.OperationalError, match="cannot reach the log"):
            cluster.query("SELECT 1", compute_index=1)
        health_code, problems = get_health_code(cluster, "compute-1"), cluster.get_status()["problems"]
        network.heal()
    assert (health_code, "compute-1" in " ".join(problems)) == (503, True)


def test_connected_compute_node_is_healthy_control(cluster):
    with create_network(cluster):
        assert cluster.query("SELECT 1", compute_index=1) == [(1,)]
        assert (get_health_code(cluster, "compute-1"), cluster.get_status()["problems"]) == (200, [])
