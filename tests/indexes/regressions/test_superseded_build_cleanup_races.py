"""The cleanup of a canceled index build must not damage the index if another node completes it during a pause."""

from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness import Cluster, wait_until
from harness.fail_points import FailPoints
from harness.oracle import Outcome, run_statement
from upgrade.releases import (
    NEXT_RELEASE,
    REQUIRES_VERSION_4_BINARY,
    SIMULATION_VARIABLE,
    VERSION_4_BINARY,
    VERSION_4_RELEASE,
    start_unfinalized_cluster,
)

# Only the first build sleeps, so that it can be canceled.
SCHEMA = """CREATE FUNCTION is_indexed(id int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('application_name') = 'builder' THEN PERFORM pg_sleep(60); END IF;
    RETURN true;
END $$;
CREATE TABLE orders (id int PRIMARY KEY, reference int);
INSERT INTO orders SELECT id, id FROM generate_series(1, 100) AS id"""
CREATE_INDEX = "CREATE UNIQUE INDEX CONCURRENTLY by_reference ON orders (reference) WHERE is_indexed(id)"
# Between the cleanup's check that its job is open and its commit.
FAIL_POINT = "index_build_cleanup"
# Between the build's last change of its job and its commit.
COMPLETION_FAIL_POINT = "index_build_completion"
RESUME_BUILD = "REINDEX INDEX CONCURRENTLY by_reference"


@contextmanager
def cancel_build(cluster: Cluster, fail_points: FailPoints) -> Iterator[Future[Outcome]]:
    """Yields the statement, whose cleanup is paused at `FAIL_POINT`."""
    with ThreadPoolExecutor(1) as executor, cluster.connect_postgres(0, application_name="builder") as builder:
        build = executor.submit(run_statement, builder, CREATE_INDEX)
        wait_until(lambda: cluster.query("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "the build")
        fail_points.enable_point(FAIL_POINT)
        builder.cancel_safe()
        fail_points.wait_for_pause(FAIL_POINT)
        yield build
        assert build.result(60).sqlstate == "57014"


def cancel_build_and_pause(cluster: Cluster, fail_points: FailPoints, commits_before_pause: bool) -> None:
    with cancel_build(cluster, fail_points) as build:
        if commits_before_pause:
            fail_points.resume_thread(FAIL_POINT)
            build.result(60)
        cluster.pause_node("compute-0")
        try:
            cluster.query(RESUME_BUILD, compute_index=1)
        finally:
            cluster.resume_node("compute-0")
            if not commits_before_pause:
                fail_points.resume_thread(FAIL_POINT)


def commit_cleanup_before_completion(cluster: Cluster, fail_points: FailPoints) -> Outcome:
    """Returns the outcome of the completion."""
    with cluster.connect_postgres(1) as completer, ThreadPoolExecutor(1) as executor:
        with cancel_build(cluster, fail_points):
            fail_points.enable_point(COMPLETION_FAIL_POINT)
            cluster.pause_node("compute-0")
            try:
                completion = executor.submit(run_statement, completer, RESUME_BUILD)
                fail_points.wait_for_pause(COMPLETION_FAIL_POINT)
            finally:
                cluster.resume_node("compute-0")
                fail_points.resume_thread(FAIL_POINT)
        fail_points.resume_thread(COMPLETION_FAIL_POINT)
        return completion.result(60)


def check_index_after_purge(cluster: Cluster) -> None:
    cluster.run_command("status", "--wait", 60)
    cluster.run_command("purge", "orders")
    with cluster.connect_postgres(1) as connection:
        connection.execute("SET enable_seqscan = off")
        look_up = run_statement(connection, "SELECT id FROM orders WHERE is_indexed(id) AND reference = 7")
        insert = run_statement(connection, "INSERT INTO orders VALUES (101, 101)")
    assert (look_up.rows, insert.sqlstate) == ([(b"7",)], None)


@pytest.mark.parametrize(
    ("release", "commits_before_pause"), [(VERSION_4_RELEASE, False), (NEXT_RELEASE, False), (NEXT_RELEASE, True)]
)
def test_pause_during_cleanup_keeps_index(
    monkeypatch: pytest.MonkeyPatch,
    fail_points: FailPoints,
    start_cluster: Callable[..., Cluster],
    release: str,
    commits_before_pause: bool,
) -> None:
    monkeypatch.setenv(SIMULATION_VARIABLE, release)
    cluster = start_cluster(log_nodes=1, computes=2)
    cluster.query(SCHEMA)
    cancel_build_and_pause(cluster, fail_points, commits_before_pause)
    check_index_after_purge(cluster)


def test_cleanup_fails_precondition_of_completion(
    monkeypatch: pytest.MonkeyPatch, fail_points: FailPoints, start_cluster: Callable[..., Cluster]
) -> None:
    """A log leader of the previous release checks that precondition, and not whether the job has ended."""
    monkeypatch.setenv(SIMULATION_VARIABLE, VERSION_4_RELEASE)
    cluster = start_cluster(log_nodes=1, computes=2)
    cluster.query(SCHEMA)
    outcome = commit_cleanup_before_completion(cluster, fail_points)
    assert outcome.sqlstate == "40001" and "was written while it was locked" in str(outcome.message)
    check_index_after_purge(cluster)


@REQUIRES_VERSION_4_BINARY
@pytest.mark.parametrize(
    ("first_commit", "old_compute_names"), [("cleanup", []), ("completion", []), ("completion", ["compute-1"])]
)
def test_old_leader_accepts_only_one_commit(
    fail_points: FailPoints, start_cluster: Callable[..., Cluster], first_commit: str, old_compute_names: list[str]
) -> None:
    old_node_names = ["log-0", "metadata-0", *old_compute_names]
    cluster = start_unfinalized_cluster(start_cluster, old_node_names, log_nodes=1, computes=2)
    cluster.query(SCHEMA)
    if first_commit == "cleanup":
        commit_cleanup_before_completion(cluster, fail_points)
    else:
        cancel_build_and_pause(cluster, fail_points, commits_before_pause=False)
    # Its purge drops each index that a cleanup has marked.
    cluster.binary = VERSION_4_BINARY
    check_index_after_purge(cluster)
