"""A forward step of the metadata node's clock does not end a scan's lease before `max_scan_seconds` have passed.

LIBFAKETIME names libfaketimeMT.so.1 (Debian package libfaketime).
"""

import os
import time

import pytest

from harness import Cluster

# Scaled down from two hours each, so that the step stays within the 15 minutes that the object store accepts.
SETTINGS = {"settings.retention_seconds": 8, "settings.max_scan_seconds": 300}
SUM_ORDERS = "SELECT sum(total) FROM orders"


def check_reads_after_clock_step(cluster: Cluster, monkeypatch: pytest.MonkeyPatch, offset: str) -> None:
    offset_path = cluster.directory / "clock-offset"
    offset_path.write_text("+0\n")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", os.environ.get("LIBFAKETIME") or pytest.skip("LIBFAKETIME is not set"))
        patch.setenv("FAKETIME_TIMESTAMP_FILE", str(offset_path))
        patch.setenv("FAKETIME_CACHE_DURATION", "1")
        patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        cluster.restart_node("metadata-0")
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, total int)")
    cluster.query("INSERT INTO orders SELECT generate_series(1, 1000), 1")
    cluster.tier()
    with cluster.connect_duckdb() as connection:
        connection.execute("SET enable_external_file_cache = false; BEGIN")
        assert connection.execute(SUM_ORDERS).fetchall() == [(1000,)]
        for sql in ("TRUNCATE orders", "INSERT INTO orders VALUES (1, 5)"):
            cluster.query(sql)
            cluster.tier()
        offset_path.write_text(f"{offset}\n")
        time.sleep(15)
        assert connection.execute(SUM_ORDERS).fetchall() == [(1000,)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_scan_keeps_its_files_after_a_forward_clock_step(start_cluster, monkeypatch):
    check_reads_after_clock_step(start_cluster(SETTINGS, computes=1), monkeypatch, "+10m")


def test_scan_keeps_its_files_without_a_clock_step_control(start_cluster, monkeypatch):
    check_reads_after_clock_step(start_cluster(SETTINGS, computes=1), monkeypatch, "+0")
