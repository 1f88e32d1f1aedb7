"""`waterline purge` must erase a deleted row from a page server whose clock was stepped back by 10 minutes.

LIBFAKETIME names libfaketimeMT.so.1 (Debian package libfaketime).
"""

import os
import time

import pytest

from harness import wait_until
from harness.cluster import run_process

SECRET = "q7Zk2mXw9LpR4vNc8HtB3jYd6FsG1aUe"


def list_layers_with_secret(cluster):
    paths = cluster.directory.glob("pageserver-*/layers/*.layer")
    return [str(path.relative_to(cluster.directory)) for path in paths if SECRET.encode() in path.read_bytes()]


def check_purge_after_clock_offset(cluster, offset):
    library_path = os.environ.get("LIBFAKETIME") or pytest.skip("LIBFAKETIME is not set")
    offset_path = cluster.directory / "clock-offset"
    offset_path.write_text(f"{offset}\n")
    environment = os.environ | {
        "LD_PRELOAD": library_path,
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    run_process(cluster.binary, "local", "restart", "--dir", cluster.directory, "pageserver-0", environment=environment)
    cluster.query("CREATE TABLE customers (id integer PRIMARY KEY, passport text)")
    cluster.query(f"INSERT INTO customers SELECT id, '{SECRET}' FROM generate_series(1, 100) AS id")
    wait_until(
        lambda: any(path.startswith("pageserver-0") for path in list_layers_with_secret(cluster)),
        "a flush",
        ignored_errors=(FileNotFoundError,),
    )
    offset_path.write_text("+0\n")
    time.sleep(2)

    cluster.query("DELETE FROM customers")
    cluster.run_command("purge", "customers")
    time.sleep(5)
    assert list_layers_with_secret(cluster) == []


@pytest.mark.xfail(reason="known issue", strict=True)
def test_purge_erases_rows_after_a_clock_step(cluster):
    check_purge_after_clock_offset(cluster, "+10m")


def test_purge_erases_rows_after_a_clock_step_control(cluster):
    check_purge_after_clock_offset(cluster, "+0")
