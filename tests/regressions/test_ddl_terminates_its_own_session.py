"""DDL on a healthy node waits for a node that cannot reach storage, and its session then continues."""

import pytest

from harness import Cluster
from harness.network import create_network


def run_migration(cluster: Cluster, fault: str) -> None:
    with create_network(cluster) as network, cluster.connect_postgres(0) as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        if fault == "partition":
            # compute-1 reaches only compute-0.
            network.set_blocked_links(link for link in network.list_links("compute-1") if "compute-0" not in link)
        else:
            cluster.pause_node("compute-1")
        try:
            connection.execute("ALTER TABLE orders ADD COLUMN note text")
            assert connection.execute("SELECT count(note) FROM orders").fetchall() == [(0,)]
        finally:
            network.heal()
            cluster.resume_node("compute-1")


def test_session_survives_its_ddl_while_another_node_lacks_storage(cluster: Cluster):
    run_migration(cluster, "partition")


def test_session_survives_its_ddl_while_another_node_is_paused_control(cluster: Cluster):
    run_migration(cluster, "pause")
