"""Commits continue through restarts and failovers of single log nodes in an outage of the object store."""

import pytest

from harness import wait_until


@pytest.mark.parametrize("loses_disks", [False, True])
def test_leaders_restart_in_an_outage(start_cluster, loses_disks: bool) -> None:
    cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.tier()
    cluster.kill_node("object-store")
    for order_id in range(4):
        leader = wait_until(cluster.get_leader, "a log leader")
        cluster.kill_node(leader)
        cluster.query(f"INSERT INTO orders VALUES ({order_id})")
        if loses_disks:
            cluster.delete_node_data(leader)
        cluster.restart_node(leader)
    cluster.restart_node("object-store")
    cluster.tier()
    assert cluster.query("SELECT count(*) FROM orders", "duckdb") == [(4,)]
