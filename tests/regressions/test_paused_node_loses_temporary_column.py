"""DROP without CASCADE must not silently remove data from a temporary table of a node that is paused meanwhile."""

import pytest

from harness import Cluster, wait_until
from harness.sessions import open_sessions


def read_after_drop(cluster: Cluster, is_paused: bool) -> str:
    with open_sessions(cluster, 0, 1) as (dropper, reader):
        dropper.run_checked("CREATE DOMAIN price AS int")
        reader.run_checked("CREATE TEMPORARY TABLE quotes AS SELECT 1 AS id, 10::price")
        if is_paused:
            cluster.pause_node("compute-1")
        dropper.run("DROP DOMAIN price")
        if is_paused:
            cluster.resume_node("compute-1")
        wait_until(lambda: reader.run("SELECT 1") == "1", "the recovery of compute-1")
        return reader.run("TABLE quotes")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_paused_node(cluster: Cluster) -> None:
    assert read_after_drop(cluster, is_paused=True) == "1,10"


def test_running_node_control(cluster: Cluster) -> None:
    assert read_after_drop(cluster, is_paused=False) == "1,10"
