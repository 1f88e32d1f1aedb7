"""A host clock that was ahead for one fold must not stop tiering after it is corrected.

LIBFAKETIME names libfaketimeMT.so.1 (Debian package libfaketime).
"""

import os
import time

import pytest

from harness import wait_until
from harness.cluster import run_process

RECOVERY_TIMEOUT_SECONDS = 45


def check_tiering_after_clock_offset(cluster, offset):
    library_path = os.environ.get("LIBFAKETIME") or pytest.skip("LIBFAKETIME is not set")
    cluster.query("CREATE TABLE orders (id integer PRIMARY KEY)")
    cluster.stop()
    offset_path = cluster.directory / "clock-offset"
    offset_path.write_text("+0\n")
    environment = os.environ | {
        "LD_PRELOAD": library_path,
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    run_process(cluster.binary, "local", "start", "--dir", cluster.directory, environment=environment)

    offset_path.write_text(f"{offset}\n")
    time.sleep(3)
    cluster.query("INSERT INTO orders VALUES (1)")
    cluster.wait_for_fold(RECOVERY_TIMEOUT_SECONDS)

    # From here on every process has the correct time and no preloaded library.
    cluster.stop()
    cluster.start()
    cluster.query("INSERT INTO orders VALUES (2)")
    commit_lsn = cluster.get_status()["commit_lsn"]
    try:
        wait_until(lambda: cluster.get_status()["watermark_lsn"] >= commit_lsn, "a fold", RECOVERY_TIMEOUT_SECONDS)
    except TimeoutError:
        pytest.fail(f"no fold in {RECOVERY_TIMEOUT_SECONDS} s: {cluster.get_status()['problems']}")
    assert cluster.query("SELECT count(*) FROM orders", "duckdb") == [(2,)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_tiering_resumes_after_a_fast_clock_is_corrected(cluster):
    check_tiering_after_clock_offset(cluster, "+3h")


def test_tiering_resumes_after_a_fast_clock_is_corrected_control(cluster):
    check_tiering_after_clock_offset(cluster, "+0")
