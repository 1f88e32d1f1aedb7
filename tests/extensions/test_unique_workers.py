"""The background workers of a preloaded library run on one compute node at a time."""

from collections.abc import Iterator
from itertools import groupby
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.c_library import build_libraries
from harness.fail_points import FailPoints
from harness.network import create_network

# The row of `counter` orders the ticks as their commits.
SCHEMA = """
CREATE TABLE counter (id int PRIMARY KEY, tick_count int); INSERT INTO counter VALUES (1, 0);
CREATE TABLE ticks (number int PRIMARY KEY, node text, worker text);
CREATE FUNCTION record_tick() RETURNS void LANGUAGE sql AS $$
    WITH next AS (UPDATE counter SET tick_count = tick_count + 1 RETURNING tick_count)
    INSERT INTO ticks SELECT tick_count, current_setting('cluster_name'), backend_type
    FROM next, pg_stat_activity WHERE pid = pg_backend_pid()
$$"""
WORKERS = {"scheduler launcher", "scheduler job"}
NODES = ["compute-0", "compute-1"]
REFUSAL = "this background worker of scheduler was replaced, and cannot commit"


@pytest.fixture(scope="module")
def library_directory() -> Iterator[Path]:
    with build_libraries(Path(__file__).with_name("scheduler.c"), "scheduler", "collector") as directory:
        yield directory


def start_with_library(start_cluster, directory: Path, name: str) -> Cluster:
    library_path = f"$libdir:{directory}:{Cluster.binary.parent}"
    settings = [
        f"dynamic_library_path = '{library_path}'",
        f"shared_preload_libraries = '{name}'",
        "waterline.node_local_worker_libraries = 'other, collector'",
    ]
    cluster = start_cluster({"compute.postgres_settings": settings}, log_nodes=1)
    cluster.query(SCHEMA)
    return cluster


def list_ticks(cluster: Cluster, node: str) -> list[tuple]:
    return cluster.query("SELECT node, worker FROM ticks ORDER BY number", compute_index=NODES.index(node))


def wait_for_ticks(cluster: Cluster, node: str, first_index: int = 0) -> int:
    """Waits until both workers have committed on `node`, and returns the number of all ticks."""

    def count_ticks() -> int:
        ticks = list_ticks(cluster, node)
        return len(ticks) if {(node, worker) for worker in WORKERS} <= set(ticks[first_index:]) else 0

    return wait_until(count_ticks, f"the workers of {node}", ignored_errors=(psycopg.Error,))


def find_nodes(cluster: Cluster) -> tuple[str, str]:
    """Returns the node that runs the workers, and the other one."""
    active_node = wait_until(lambda: list_ticks(cluster, NODES[0]), "the first tick")[-1][0]
    wait_for_ticks(cluster, active_node)
    return active_node, NODES[1 - NODES.index(active_node)]


def count_workers(cluster: Cluster, node: str) -> int:
    query = "SELECT count(*) FROM pg_stat_activity WHERE backend_type LIKE 'scheduler %'"
    return cluster.query(query, compute_index=NODES.index(node))[0][0]


def wait_for_refusal(cluster: Cluster, node: str) -> None:
    wait_until(lambda: REFUSAL in cluster.read_log(node), "the refusal of the old job's commit")
    wait_until(
        lambda: count_workers(cluster, node) == 0, "the exit of the old workers", ignored_errors=(psycopg.Error,)
    )


def list_terms(cluster: Cluster, node: str) -> list[str]:
    return [term_node for term_node, _ in groupby(tick_node for tick_node, _ in list_ticks(cluster, node))]


def test_workers_move_after_pause_and_kill(start_cluster, library_directory: Path) -> None:
    cluster = start_with_library(start_cluster, library_directory, "scheduler")
    first_node, second_node = find_nodes(cluster)
    assert count_workers(cluster, second_node) == 0
    cluster.pause_node(first_node)
    tick_count = wait_for_ticks(cluster, second_node)
    cluster.resume_node(first_node)
    wait_for_refusal(cluster, first_node)
    cluster.kill_node(second_node)
    wait_for_ticks(cluster, first_node, tick_count)
    assert list_terms(cluster, first_node) == [first_node, second_node, first_node]


def test_isolated_node_stops_its_workers(start_cluster, library_directory: Path) -> None:
    cluster = start_with_library(start_cluster, library_directory, "scheduler")
    with create_network(cluster) as network:
        wait_until(lambda: any(count_workers(cluster, node) for node in NODES), "the workers' start")
        cluster.query("DELETE FROM ticks")
        first_node, second_node = find_nodes(cluster)
        log_offset = len(cluster.read_log(first_node))
        network.isolate_node(first_node)
        wait_for_ticks(cluster, second_node)
        wait_until(lambda: "this node stops the background workers" in cluster.read_log(first_node)[log_offset:])
        network.heal()
        wait_for_refusal(cluster, first_node)
        assert list_terms(cluster, second_node) == [first_node, second_node]


def test_commit_that_passed_its_check_fails(fail_points: FailPoints, start_cluster, library_directory: Path) -> None:
    cluster = start_with_library(start_cluster, library_directory, "scheduler")
    first_node, second_node = find_nodes(cluster)
    # Only the term orders these commits.
    cluster.query("""CREATE SEQUENCE numbers START 1000000;
        CREATE OR REPLACE FUNCTION record_tick() RETURNS void LANGUAGE sql AS $$
            INSERT INTO ticks SELECT nextval('numbers'), current_setting('cluster_name'), backend_type
            FROM pg_stat_activity WHERE pid = pg_backend_pid()
        $$""")
    query = "SELECT count(DISTINCT worker) = 2 FROM ticks WHERE number >= 1000000"
    wait_until(lambda: cluster.query(query) == [(True,)], "the new function's calls")
    fail_points.enable_point("worker_after_term_check")
    fail_points.wait_for_pause("worker_after_term_check")
    cluster.pause_node(first_node)
    wait_for_ticks(cluster, second_node)
    old_ticks = [tick for tick in list_ticks(cluster, second_node) if tick[0] == first_node]
    cluster.resume_node(first_node)
    fail_points.resume_thread("worker_after_term_check")
    wait_for_refusal(cluster, first_node)
    assert [tick for tick in list_ticks(cluster, second_node) if tick[0] == first_node] == old_ticks


def test_lost_lock_begins_no_term(fail_points: FailPoints, start_cluster, library_directory: Path) -> None:
    cluster = start_with_library(start_cluster, library_directory, "scheduler")
    first_node, second_node = find_nodes(cluster)
    fail_points.enable_point("supervisor_after_term_lock")
    cluster.kill_node(first_node)
    fail_points.wait_for_pause("supervisor_after_term_lock")
    cluster.restart_node(first_node)
    tick_count = len(list_ticks(cluster, first_node))
    cluster.pause_node(second_node)
    wait_for_ticks(cluster, first_node, tick_count)
    cluster.resume_node(second_node)
    # The node needs a new session before the supervisor's commit can succeed.
    wait_until(lambda: list_ticks(cluster, second_node), "the node's new session", ignored_errors=(psycopg.Error,))
    log_offset = len(cluster.read_log(second_node))
    fail_points.resume_thread("supervisor_after_term_lock")
    wait_until(lambda: "the background workers" in cluster.read_log(second_node)[log_offset:], "the attempt's result")
    assert "this node starts the background workers" not in cluster.read_log(second_node)[log_offset:]
    wait_for_ticks(cluster, first_node, len(list_ticks(cluster, first_node)))


def test_listed_library_runs_on_every_node(start_cluster, library_directory: Path) -> None:
    cluster = start_with_library(start_cluster, library_directory, "collector")
    expected_ticks = {(node, f"collector {kind}") for node in NODES for kind in ("launcher", "job")}
    wait_until(lambda: set(list_ticks(cluster, NODES[0])) == expected_ticks, "the workers of both nodes")
