"""A log node refuses writes before its files exceed `disk_budget`, whatever the size of the commits."""

import random
from pathlib import Path

import psycopg
import pytest

from harness.live_files import read_live_files

BUDGET_MIB = 128
SEGMENT_BYTES = min(BUDGET_MIB << 15, 16 << 20)


def fill_log(start_cluster, row_bytes: int) -> None:
    cluster = start_cluster({"log.disk_budget": f"{BUDGET_MIB}MiB"}, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE attachments (id int PRIMARY KEY, content bytea)")
    cluster.kill_node("transcoder-0")
    with cluster.connect_postgres() as connection, pytest.raises(psycopg.errors.DiskFull):
        for row_id in range((BUDGET_MIB << 20) // row_bytes):
            connection.execute("INSERT INTO attachments VALUES (%s, %b)", [row_id, random.randbytes(row_bytes)])
    file_statuses = read_live_files(cluster.directory / "log-0", Path.stat).values()
    used_mib = sum(status.st_blocks * 512 for status in file_statuses) >> 20
    assert used_mib <= BUDGET_MIB, f"status reports {cluster.get_node_status('log-0')['disk_used_bytes'] >> 20} MiB"


def test_commits_of_half_a_segment_stay_within_budget(start_cluster) -> None:
    fill_log(start_cluster, SEGMENT_BYTES * 51 // 100)


def test_small_commits_stay_within_budget_control(start_cluster) -> None:
    fill_log(start_cluster, SEGMENT_BYTES // 40)
