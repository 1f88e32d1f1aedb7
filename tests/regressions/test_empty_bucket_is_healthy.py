"""`waterline status` names a problem when the bucket of an idle cluster has lost its objects."""

import time

import psycopg
import pytest

from harness import Cluster


def restart_store(cluster: Cluster, is_emptied: bool) -> None:
    cluster.query("CREATE TABLE orders AS SELECT generate_series(1, 5000) AS id")
    cluster.tier(evict=True)
    time.sleep(4)
    cluster.kill_node("object-store")
    if is_emptied:
        cluster.delete_node_data("object-store")
    cluster.restart_node("object-store")
    time.sleep(20)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_status_reports_an_empty_bucket(start_cluster):
    cluster = start_cluster(computes=1)
    restart_store(cluster, is_emptied=True)
    with pytest.raises(psycopg.Error, match="missing from the object store"):
        cluster.query("SELECT sum(id) FROM orders")
    assert cluster.get_status()["problems"] != []


def test_status_after_a_plain_restart_control(start_cluster):
    cluster = start_cluster(computes=1)
    restart_store(cluster, is_emptied=False)
    assert (cluster.query("SELECT count(*) FROM orders"), cluster.get_status()["problems"]) == ([(5000,)], [])
