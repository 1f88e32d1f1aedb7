"""If compute nodes cannot reach each other, so that DDL fails unrelated transactions, `status` must say so."""

import psycopg
import pytest

from harness import Cluster
from harness.network import create_network
from operations.regressions.test_status_misses_node_without_object_store import wait_for_reported_problem

XFAIL_REASON = (
    "other: While two compute nodes cannot reach each other, DDL on one fails the other's open transactions with "
    "40001, but `waterline status` lists no problem and `/health` returns 200."
)


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_compute_nodes_cannot_reach_each_other(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY)")
    with create_network(cluster) as network:
        network.set_blocked_links([("compute-0", "compute-1"), ("compute-1", "compute-0")])
        try:
            with cluster.connect_postgres(1) as connection, connection.transaction():
                connection.execute("INSERT INTO orders VALUES (1)")
                cluster.query("ALTER TABLE notes ADD COLUMN body text")
        except psycopg.Error:
            wait_for_reported_problem(cluster)
        finally:
            network.heal()
