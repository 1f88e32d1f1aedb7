"""A temporary object that a transaction has dropped by CASCADE must not block its later statements."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions

CHANGES = ["DROP TABLE orders", "ALTER TABLE orders ALTER total TYPE bigint"]


def run_migration(cluster: Cluster, reader_compute_index: int, change: str) -> None:
    with open_sessions(cluster, 0, reader_compute_index) as (owner, reader):
        owner.run_checked("CREATE TABLE orders (id int, total int); CREATE TABLE refunds (id int)")
        reader.run_checked("CREATE TEMPORARY VIEW totals AS SELECT total FROM orders JOIN refunds USING (id)")
        owner.run_checked(f"BEGIN; DROP TABLE refunds CASCADE; {change}; COMMIT")


@pytest.mark.parametrize("change", CHANGES)
def test_migration_with_view_on_another_node(shared_cluster: Cluster, change: str):
    run_migration(shared_cluster, 1, change)


@pytest.mark.parametrize("change", CHANGES)
def test_migration_with_view_on_same_node_control(shared_cluster: Cluster, change: str):
    run_migration(shared_cluster, 0, change)
