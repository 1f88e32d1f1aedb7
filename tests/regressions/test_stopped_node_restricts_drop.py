"""A temporary object that no longer exists must not make a DROP need CASCADE."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions


def drop_after_kill(cluster: Cluster, is_restarted: bool) -> str:
    with open_sessions(cluster, 0) as (dropper,):
        dropper.run_checked("CREATE DOMAIN price AS int")
        with cluster.connect_postgres(1, dbname=dropper.run("SELECT current_database()")) as reader:
            reader.execute("CREATE TEMPORARY TABLE quotes AS SELECT 10::price")
            cluster.kill_node("compute-1")
        if is_restarted:
            cluster.restart_node("compute-1")
        return dropper.run("DROP DOMAIN price")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_stopped_node(cluster: Cluster) -> None:
    assert drop_after_kill(cluster, is_restarted=False) == "DROP DOMAIN"


def test_restarted_node_control(cluster: Cluster) -> None:
    assert drop_after_kill(cluster, is_restarted=True) == "DROP DOMAIN"
