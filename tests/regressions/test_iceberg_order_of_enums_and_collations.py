"""An Iceberg engine must order an enum as declared, and text by its collation."""

import pytest

from harness import Cluster


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TYPE priority AS ENUM ('low', 'medium', 'high');
           CREATE TABLE tickets (id int, urgency priority, title text COLLATE "unicode", code text COLLATE "C");
           INSERT INTO tickets VALUES (1, 'low', 'a', 'a'), (2, 'medium', 'B', 'B'), (3, 'high', 'c', 'c')"""
    )
    shared_cluster.tier()
    return shared_cluster


def compare_order(cluster: Cluster, column: str) -> None:
    sql = f"SELECT id FROM tickets ORDER BY {column}"
    assert cluster.query(sql, "duckdb") == cluster.query(sql)


@pytest.mark.parametrize("column", ["urgency", "title"])
@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_order_equals_postgres(cluster: Cluster, column: str) -> None:
    compare_order(cluster, column)


def test_byte_order_control(cluster: Cluster) -> None:
    compare_order(cluster, "code")
