"""Unrelated DDL must not keep the job of a failed concurrent index build open."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.fail_points import FailPoints
from harness.oracle import run_statement
from upgrade.releases import start_unfinalized_cluster

FAIL_POINT = "index_build_cleanup"


@pytest.mark.parametrize(("version", "max_ddl_count"), [(4, 12), (5, 12)], ids=["version_4", "version_5_control"])
def test_reindex_succeeds_without_duplicate(
    fail_points: FailPoints, start_cluster, version: int, max_ddl_count: int
) -> None:
    options = {"log_nodes": 1, "computes": 2}
    cluster = start_cluster(**options) if version == 5 else start_unfinalized_cluster(start_cluster, **options)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, reference int); INSERT INTO orders VALUES (1, 1), (2, 1)")
    pause_path = fail_points.directory / f"{FAIL_POINT}.paused"
    with cluster.connect_postgres(0) as builder, ThreadPoolExecutor(1) as executor:
        fail_points.enable_point(FAIL_POINT)
        build = executor.submit(
            run_statement, builder, "CREATE UNIQUE INDEX CONCURRENTLY by_reference ON orders (reference)"
        )
        for ddl_count in range(1, max_ddl_count + 1):
            wait_until(lambda: build.done() or pause_path.exists(), "an attempt of the cleanup, or its end")
            if build.done():
                break
            cluster.query(f"CREATE TABLE unrelated_{ddl_count} (id int)", compute_index=1)
            if ddl_count < max_ddl_count:
                fail_points.enable_point(FAIL_POINT)
            fail_points.resume_thread(FAIL_POINT)
        (fail_points.directory / FAIL_POINT).unlink(missing_ok=True)
        assert build.result(60).sqlstate == "23505"
        builder.execute("UPDATE orders SET reference = id")
        sqlstates = [run_statement(builder, "REINDEX INDEX CONCURRENTLY by_reference").sqlstate for _ in range(2)]
        assert sqlstates == [None, None]
