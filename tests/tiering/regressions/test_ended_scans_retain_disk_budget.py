"""A scan that has ended must not count towards the compute node's `disk_budget`."""

import contextlib
from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster, wait_until
from tiering.regressions.test_scan_spill_exceeds_disk_budget import load_overlapping_files

# A scan spills 32 to 42 MiB, and the temporary table takes about 80 MiB.
SETTINGS = {"compute.memory_budget": "256MiB", "compute.disk_budget": "96MiB", "settings.max_resident_table_rows": 0}
SCAN_SQL = "SELECT id, length(body) FROM orders ORDER BY id DESC LIMIT 300"
FAILING_SCAN_SQL = "SELECT 1 / (id - 1038300), length(body) FROM orders ORDER BY id DESC"
# Keeps the block on its backend.
WRITE_SQL = "INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 2000)"
REPORT_SQL = """
    CREATE TEMPORARY TABLE report AS SELECT repeat(md5(i::text), 30) FROM generate_series(1, 80000) AS i;
    DROP TABLE report
"""

XFAIL_REASON = (
    "other: In a transaction block, the temporary files of an ordered scan remain until the next scan, or until the "
    "block's end if it failed. Meanwhile they count towards `disk_budget`, so other statements can fail with 53100."
)


@pytest.fixture(scope="module")
def orders_cluster(start_shared_cluster, tmp_path_factory) -> Cluster:
    cluster = start_shared_cluster(SETTINGS, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE notes (body text)")
    load_overlapping_files(cluster, tmp_path_factory.mktemp("orders"))
    return cluster


@pytest.fixture
def connection(orders_cluster: Cluster) -> Iterator[psycopg.Connection]:
    with orders_cluster.connect_postgres(options="-c waterline.enable_offload=off") as connection:
        # The first scan after the load can spill twice, which these tests do not cover.
        with contextlib.suppress(psycopg.errors.DiskFull):
            connection.execute(SCAN_SQL)
        yield connection


def wait_for_report(cluster: Cluster) -> None:
    def try_create_report() -> bool:
        with contextlib.suppress(psycopg.errors.DiskFull):
            cluster.query(REPORT_SQL)
            return True
        return False

    wait_until(try_create_report, "the release of the scan's files", timeout_seconds=15)


def run_failing_scans(connection: psycopg.Connection) -> None:
    for _ in range(5):
        with pytest.raises(psycopg.errors.DivisionByZero), connection.transaction():
            connection.execute(FAILING_SCAN_SQL)


@pytest.mark.xfail(reason=XFAIL_REASON, raises=TimeoutError, strict=False)
def test_finished_scan_releases_its_files(orders_cluster, connection):
    with connection.transaction():
        connection.execute(WRITE_SQL)
        connection.execute(SCAN_SQL)
        wait_for_report(orders_cluster)


@pytest.mark.xfail(reason=XFAIL_REASON, raises=psycopg.errors.DiskFull, strict=False)
def test_failed_scans_release_their_files(connection):
    with connection.transaction():
        connection.execute(WRITE_SQL)
        run_failing_scans(connection)
