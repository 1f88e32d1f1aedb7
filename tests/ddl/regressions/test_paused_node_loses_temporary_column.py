"""DROP without CASCADE must not silently remove data from a temporary table of a node that is paused meanwhile."""

from contextlib import nullcontext

import psutil
import pytest

from harness import Cluster, wait_until
from harness.sessions import get_process_id, open_sessions
from harness.skipped_node import pause_second_node, run_unless_terminated


def read_after_drop(cluster: Cluster, is_paused: bool) -> str:
    with open_sessions(cluster, 0, 1) as (dropper, reader):
        dropper.run_checked("CREATE DOMAIN price AS int")
        reader.run_checked("CREATE TEMPORARY TABLE quotes AS SELECT 1 AS id, 10::price")
        with pause_second_node(cluster) if is_paused else nullcontext():
            dropper.run("DROP DOMAIN price")
        return run_unless_terminated(reader, "TABLE quotes")


def test_paused_node(cluster: Cluster) -> None:
    assert read_after_drop(cluster, is_paused=True) == "57P01"


def test_running_node_control(cluster: Cluster) -> None:
    assert read_after_drop(cluster, is_paused=False) == "1,10"


SCHEMA = "CREATE DOMAIN price AS int; CREATE TABLE orders (id int, total int)"
QUOTES = "CREATE TEMPORARY TABLE quotes AS SELECT 1 AS id, 10::price"


def test_only_current_dependencies_terminate(cluster: Cluster) -> None:
    with open_sessions(cluster, 0, 1) as (dropper, reader):
        dropper.run_checked(f"{SCHEMA}; CREATE DOMAIN weight AS int")
        reader.run_checked(f"{QUOTES}; CREATE TEMPORARY VIEW order_ids AS SELECT id FROM orders")
        reader.run_checked("CREATE TEMPORARY TABLE parcels (grams weight)")
        reader.run_checked("DROP TABLE parcels")
        with pause_second_node(cluster):
            dropper.run_checked(
                """BEGIN; SAVEPOINT attempt; DROP TABLE orders; ROLLBACK TO attempt;
                   ALTER TABLE orders DROP total; DROP DOMAIN weight; DROP DOMAIN price CASCADE; COMMIT"""
            )
        assert reader.run("TABLE quotes") == "1"
        assert reader.run("TABLE order_ids") == "SELECT 0"


def test_node_resumes_before_commit(cluster: Cluster) -> None:
    with open_sessions(cluster, 0, 1) as (dropper, reader):
        dropper.run_checked(SCHEMA)
        reader.run_checked(QUOTES)
        cluster.pause_node("compute-1")
        dropper.run_checked("BEGIN; DROP DOMAIN price")
        cluster.resume_node("compute-1")
        wait_until(lambda: reader.run("SELECT 1") == "1", "the recovery of compute-1")
        assert dropper.run("COMMIT") == "2BP01"
        wait_until(lambda: reader.run("TABLE quotes") == "1,10", "a read of both columns")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_ended_session_restricts_nothing(cluster: Cluster, is_restarted: bool) -> None:
    cluster.query(SCHEMA)
    with cluster.connect_postgres(1) as reader:
        reader.execute(QUOTES)
        backend = psutil.Process(get_process_id(reader))
        if is_restarted:
            cluster.kill_node("compute-1")
            cluster.restart_node("compute-1")
    wait_until(lambda: not backend.is_running(), "the exit of the reader's backend")
    cluster.pause_node("compute-1")
    cluster.query("DROP DOMAIN price")
    cluster.resume_node("compute-1")
