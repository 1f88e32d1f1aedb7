"""`--at-time` selects a position before the first later commit, also if the log leader's clock then steps back.

LIBFAKETIME names libfaketimeMT.so.1 (Debian package libfaketime).
"""

import json
import os
import time
from datetime import UTC, datetime

import pytest

from harness import Cluster, wait_until
from harness.history import SMALL_TOPOLOGY


def test_position_precedes_a_later_commit_before_a_backward_step(start_cluster, monkeypatch) -> None:
    library_path = os.environ.get("LIBFAKETIME") or pytest.skip("LIBFAKETIME is not set")
    cluster: Cluster = start_cluster({"settings.fold_interval_ms": 3_600_000}, **SMALL_TOPOLOGY)
    offset_path = cluster.directory / "clock-offset"
    offset_path.write_text("+0\n")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", library_path)
        patch.setenv("FAKETIME_TIMESTAMP_FILE", str(offset_path))
        patch.setenv("FAKETIME_CACHE_DURATION", "1")
        patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        cluster.restart_node("log-0")
    wait_until(cluster.get_leader, "a log leader")
    cluster.query("CREATE TABLE events (id int); CREATE TABLE orders (id int)")
    target_time = datetime.now(UTC).isoformat()
    cluster.query("DROP TABLE orders")
    listings = []
    for offset_seconds in (-600, 0):
        offset_path.write_text(f"{offset_seconds:+}\n")
        # libfaketime caches the offset for up to 2 s.
        time.sleep(2.3)
        cluster.query("INSERT INTO events VALUES (1)")
        cluster.tier()
        listings.append(json.loads(cluster.run_command("files", "--json", "--at-time", target_time)))
    # The listing is that of the fold that contains the position.
    assert listings[0]["watermark_lsn"] == listings[1]["watermark_lsn"]
    assert listings[1]["watermark_lsn"] < json.loads(cluster.run_command("files", "--json"))["watermark_lsn"]
