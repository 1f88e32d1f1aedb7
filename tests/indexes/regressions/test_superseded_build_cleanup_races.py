"""The cleanup of a canceled index build must not damage the index if another node completes it during a pause."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from harness.fail_points import FailPoints
from harness.oracle import run_statement
from upgrade.releases import CURRENT_RELEASE, NEXT_RELEASE, SIMULATION_VARIABLE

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


def cancel_build_and_pause(cluster: Cluster, fail_points: FailPoints, commits_before_pause: bool) -> None:
    with ThreadPoolExecutor(1) as executor, cluster.connect_postgres(0, application_name="builder") as builder:
        build = executor.submit(run_statement, builder, CREATE_INDEX)
        wait_until(lambda: cluster.query("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "the build")
        fail_points.enable_point(FAIL_POINT)
        builder.cancel_safe()
        fail_points.wait_for_pause(FAIL_POINT)
        if commits_before_pause:
            fail_points.resume_thread(FAIL_POINT)
            build.result(60)
        cluster.pause_node("compute-0")
        try:
            cluster.query("REINDEX INDEX CONCURRENTLY by_reference", compute_index=1)
        finally:
            cluster.resume_node("compute-0")
            if not commits_before_pause:
                fail_points.resume_thread(FAIL_POINT)
        assert build.result(60).sqlstate == "57014"


@pytest.mark.parametrize(
    ("release", "commits_before_pause"), [(CURRENT_RELEASE, False), (NEXT_RELEASE, False), (NEXT_RELEASE, True)]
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
    cluster.run_command("status", "--wait", 60)
    cluster.run_command("purge", "orders")
    with cluster.connect_postgres(1) as connection:
        connection.execute("SET enable_seqscan = off")
        look_up = run_statement(connection, "SELECT id FROM orders WHERE is_indexed(id) AND reference = 7")
        insert = run_statement(connection, "INSERT INTO orders VALUES (101, 101)")
    assert (look_up.rows, insert.sqlstate) == ([(b"7",)], None)
