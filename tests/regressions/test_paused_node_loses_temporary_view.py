"""ALTER COLUMN TYPE must not silently drop a dependent temporary view of a node that is paused meanwhile."""

import pytest

from harness import Cluster, wait_until
from harness.sessions import open_sessions


def read_after_type_change(cluster: Cluster, is_paused: bool) -> tuple[str, str]:
    with open_sessions(cluster, 0, 1) as (administrator, reader):
        administrator.run_checked("CREATE TABLE orders (id int); INSERT INTO orders VALUES (7)")
        reader.run_checked("CREATE TEMPORARY VIEW order_ids AS SELECT id FROM orders")
        if is_paused:
            cluster.pause_node("compute-1")
        alter_result = administrator.run("ALTER TABLE orders ALTER id TYPE bigint")
        if is_paused:
            cluster.resume_node("compute-1")
        wait_until(lambda: reader.run("TABLE orders") == "7", "the recovery of compute-1")
        return alter_result, reader.run("TABLE order_ids")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_paused_node(cluster: Cluster) -> None:
    assert read_after_type_change(cluster, is_paused=True) == ("0A000", "7")


def test_running_node_control(cluster: Cluster) -> None:
    assert read_after_type_change(cluster, is_paused=False) == ("0A000", "7")
