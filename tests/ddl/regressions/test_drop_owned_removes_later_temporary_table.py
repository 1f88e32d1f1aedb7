"""DROP OWNED and REASSIGN OWNED must not affect a temporary table that is created after the statement has returned."""

import pytest

from harness import Cluster

STATEMENTS = ["DROP OWNED BY clerk", "REASSIGN OWNED BY clerk TO postgres"]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster(computes=2)
    cluster.query("CREATE ROLE clerk")
    return cluster


def check_later_table_remains(cluster: Cluster, statement: str, compute_index: int) -> None:
    with cluster.connect_postgres(0) as administrator, cluster.connect_postgres(compute_index) as clerk:
        administrator.execute(f"BEGIN; {statement}".encode())
        clerk.execute("SET ROLE clerk; CREATE TEMPORARY TABLE staged_orders AS SELECT 1 AS id")
        administrator.execute("COMMIT")
        assert clerk.execute("TABLE staged_orders").fetchall() == [(1,)]
        clerk.execute("DROP TABLE staged_orders")


@pytest.mark.parametrize("statement", STATEMENTS)
def test_table_on_other_node(cluster: Cluster, statement: str):
    check_later_table_remains(cluster, statement, compute_index=1)


@pytest.mark.parametrize("statement", STATEMENTS)
def test_table_on_same_node_control(cluster: Cluster, statement: str):
    check_later_table_remains(cluster, statement, compute_index=0)
