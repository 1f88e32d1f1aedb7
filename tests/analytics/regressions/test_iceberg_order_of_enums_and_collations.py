"""Engines order enum labels and collated text by bytes, through the catalog as on plain Parquet."""

import pytest

from harness import Cluster
from harness.parquet_control import attach_with_control


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TYPE priority AS ENUM ('low', 'medium', 'high');
           CREATE TABLE tickets (id int, urgency priority, title text COLLATE "unicode", code text COLLATE "C");
           INSERT INTO tickets VALUES (1, 'low', 'a', 'a'), (2, 'medium', 'B', 'B'), (3, 'high', 'c', 'c')"""
    )
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize("engine_name", ["duckdb", "clickhouse", "polars"])
def test_order_equals_control(cluster: Cluster, engine_name: str) -> None:
    with attach_with_control(cluster, engine_name, "tickets") as engine:
        engine.assert_dialect_differs("SELECT id FROM tickets ORDER BY urgency")
        engine.assert_dialect_differs("SELECT id FROM tickets ORDER BY title")
        engine.assert_equals_postgres("SELECT id FROM tickets ORDER BY code")
