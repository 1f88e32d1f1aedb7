"""The temporary files of ordered scans and a node's other files must together stay within its `disk_budget`."""

import contextlib
import os
import signal
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.live_files import read_live_files
from sessions.test_compute_node import get_postmaster_pid
from tiering.regressions.test_scan_spill_exceeds_disk_budget import load_overlapping_files

MIB = 1 << 20
# The scan spills about 60 MiB, and the other files take about 80 MiB.
COMPUTE_BUDGET_MIB = 96
BUDGET_ERROR = f"disk_budget of {COMPUTE_BUDGET_MIB} MiB"
SCAN_SQL = "SELECT id, length(body) FROM orders ORDER BY id DESC"
ROWS_SQL = "SELECT repeat(md5(i::text), 30) FROM generate_series(1, 80000) AS i"
PAGE_SERVER_BUDGET_MIB = 32
XFAIL_REASON = (
    "other: While a page server loads a resident table from over 16 overlapping column files, the temporary files of"
    " that scan count towards `disk_budget` separately from its other files, so their sum can exceed it."
)


def connect_without_offload(cluster: Cluster) -> psycopg.Connection:
    return cluster.connect_postgres(options="-c waterline.enable_offload=off -c waterline.transaction_memory=1MB")


def try_scan(cluster: Cluster) -> bool:
    with connect_without_offload(cluster) as connection, contextlib.suppress(psycopg.errors.DiskFull):
        return len(connection.execute(f"{SCAN_SQL} LIMIT 5000").fetchall()) == 5000
    return False


def try_execute(connection: psycopg.Connection, statement: str) -> bool:
    with contextlib.suppress(psycopg.errors.DiskFull):
        connection.execute(statement.encode())
        return True
    return False


@pytest.mark.timeout(300, func_only=True)
def test_scans_and_backends_share_the_budget(start_cluster, tmp_path: Path) -> None:
    settings = {
        "compute.memory_budget": "256MiB",
        "compute.disk_budget": f"{COMPUTE_BUDGET_MIB}MiB",
        "settings.max_resident_table_rows": 0,
    }
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE notes (body text)")
    load_overlapping_files(cluster, tmp_path)
    create_report_sql = f"CREATE TEMPORARY TABLE report AS {ROWS_SQL}"
    with connect_without_offload(cluster) as reader, connect_without_offload(cluster) as writer:
        # The first scan after a load can spill twice, which exceeds the budget.
        open_cursor_sql = f"BEGIN; DECLARE newest CURSOR FOR {SCAN_SQL}; FETCH 1 FROM newest"
        wait_until(lambda: try_execute(reader, "ROLLBACK") and try_execute(reader, open_cursor_sql), "an open cursor")
        with pytest.raises(psycopg.errors.DiskFull, match=BUDGET_ERROR):
            writer.execute(create_report_sql)
        reader.execute("ROLLBACK")
        wait_until(lambda: try_execute(writer, create_report_sql), "the release of the cursor's files")
        with pytest.raises(psycopg.errors.DiskFull, match=BUDGET_ERROR):
            reader.execute(SCAN_SQL)
        writer.execute("DROP TABLE report")
        wait_until(lambda: try_scan(cluster), "the release of the temporary table")

        # The reservations of an open transaction end with its postmaster.
        wait_until(lambda: try_execute(writer, f"{create_report_sql}; DROP TABLE report"), "the end of the scan")
        writer.execute(f"BEGIN; INSERT INTO notes {ROWS_SQL}")
        assert not try_scan(cluster)
        os.kill(get_postmaster_pid(cluster), signal.SIGKILL)
        writer.close()
    wait_until(lambda: try_scan(cluster), "a scan after the restart", ignored_errors=(psycopg.OperationalError,))


def measure_unnamed_files(pid: int, directory: Path) -> int:
    byte_count = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if descriptor.readlink().is_relative_to(directory) and (status := descriptor.stat()).st_nlink == 0:
                byte_count += 512 * status.st_blocks
    return byte_count


@pytest.mark.xfail(reason=XFAIL_REASON, raises=AssertionError, strict=False)
@pytest.mark.timeout(300, func_only=True)
def test_resident_load_and_layers_share_the_budget(start_cluster, tmp_path: Path) -> None:
    settings = {
        "pageserver.memory_budget": "256MiB",
        "pageserver.disk_budget": f"{PAGE_SERVER_BUDGET_MIB}MiB",
        "settings.resident_tables": ["orders"],
    }
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    load_overlapping_files(cluster, tmp_path)
    cluster.query("CREATE TABLE notes AS SELECT generate_body() FROM generate_series(1, 6000)")
    pid, directory = cluster.get_node_status("pageserver-0")["pid"], (cluster.directory / "pageserver-0").resolve()
    sizes = []

    def count_failed_loads() -> int:
        # The files of the column cache are sparse.
        named_bytes = sum(512 * status.st_blocks for status in read_live_files(directory, Path.stat).values())
        sizes.append((named_bytes, measure_unnamed_files(pid, directory)))
        return cluster.read_log("pageserver-0").count("cannot load a resident table")

    # The table exceeds the budget, so its load is repeated.
    initial_count = count_failed_loads()
    wait_until(lambda: count_failed_loads() >= initial_count + 2, "two attempts to load the table")
    assert max(map(sum, sizes)) <= PAGE_SERVER_BUDGET_MIB * MIB, max(sizes, key=sum)
