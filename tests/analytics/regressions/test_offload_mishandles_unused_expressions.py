"""Expressions that the local plan never evaluates changed the outcome of an offloaded query."""

import pytest

from harness import Cluster
from harness.offload import fetch_offloaded


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("CREATE TABLE sales (id) AS VALUES (1), (2)")
    return shared_cluster


def test_aggregate_in_an_unused_window(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0")
        sql = "SELECT 1 FROM sales WINDOW unused AS (ORDER BY count(*))"
        assert fetch_offloaded(cluster, connection, sql) == [(1,)]


def test_failing_constant_in_a_removed_branch(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0")
        sql = "SELECT CASE WHEN 0 <> 0 AND id > 0 THEN to_jsonb(1 / 0) END FROM sales"
        assert connection.execute(sql).fetchall() == [(None,)] * 2
