"""ALTER COLUMN TYPE must not silently drop a dependent temporary view of a node that is paused meanwhile."""

from contextlib import nullcontext

import pytest

from harness import Cluster
from harness.sessions import open_sessions
from harness.skipped_node import pause_second_node, run_unless_terminated


def read_after_type_change(cluster: Cluster, is_paused: bool) -> tuple[str, str]:
    with open_sessions(cluster, 0, 1) as (administrator, reader):
        administrator.run_checked("CREATE TABLE orders (id int); INSERT INTO orders VALUES (7)")
        reader.run_checked("CREATE TEMPORARY VIEW order_ids AS SELECT id FROM orders")
        with pause_second_node(cluster) if is_paused else nullcontext():
            alter_result = administrator.run("ALTER TABLE orders ALTER id TYPE bigint")
        return alter_result, run_unless_terminated(reader, "TABLE order_ids")


def test_paused_node(cluster: Cluster) -> None:
    assert read_after_type_change(cluster, is_paused=True) == ("ALTER TABLE", "57P01")


def test_running_node_control(cluster: Cluster) -> None:
    assert read_after_type_change(cluster, is_paused=False) == ("0A000", "7")


@pytest.mark.parametrize("drop_sql", ["DROP TABLE orders", "ALTER TABLE orders DROP id"])
def test_missed_drop_terminates_only_the_dependent_session(cluster: Cluster, drop_sql: str) -> None:
    with open_sessions(cluster, 0, 1, 1) as (administrator, reader, unrelated_session):
        administrator.run_checked("CREATE TABLE orders (id int, total int)")
        reader.run_checked("CREATE TEMPORARY VIEW order_ids AS SELECT id FROM orders")
        unrelated_session.run_checked("CREATE TEMPORARY VIEW order_ids AS SELECT 7")
        with pause_second_node(cluster):
            administrator.run_checked(drop_sql)
        assert run_unless_terminated(reader, "TABLE order_ids") == "57P01"
        assert unrelated_session.run("TABLE order_ids") == "7"
