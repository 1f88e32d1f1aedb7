"""A compactor with a small `disk_budget` must merge overlapping files, since scans depend on that merge."""

import json
from pathlib import Path

import pytest

from harness import wait_until

TASK_COUNT = 32
ROWS_PER_TASK = 512
# Each line has seven digits and a line end.
TASK_BYTES = 8 * ROWS_PER_TASK
FIRST_ID = 1_000_000
# Each row has 2 kB that do not compress.
SCHEMA = """
    CREATE FUNCTION generate_body() RETURNS bytea LANGUAGE sql
    RETURN (SELECT string_agg(sha512(float8send(random())), '') FROM generate_series(1, 32));
    CREATE TABLE orders (id int PRIMARY KEY, body bytea DEFAULT generate_body())
"""


def check_compaction_succeeds(start_cluster, tmp_path: Path, disk_budget: str) -> None:
    settings = {"compactor.disk_budget": disk_budget, "compactor.memory_budget": "256MiB"}
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    ids = [FIRST_ID + row * TASK_COUNT + task for task in range(TASK_COUNT) for row in range(ROWS_PER_TASK)]
    path = tmp_path / "ids.csv"
    path.write_text("id\n" + "".join(f"{key}\n" for key in ids))
    cluster.query(SCHEMA)
    cluster.run_command("load", "orders", path, f"--task-size={TASK_BYTES}", "--jobs=3")

    def has_finished_merge() -> bool:
        metrics = cluster.get_metrics("compactor-0")
        # A single failure may be caused by a concurrent job's temporary files.
        assert metrics.get("waterline_compactions_abandoned_total", 0) < 3, cluster.get_status()["problems"]
        files = json.loads(cluster.run_command("files", "--table", "orders", "--json"))["files"]
        return len(files) < TASK_COUNT // 2

    wait_until(has_finished_merge, "the merge of the load's files", 120)


@pytest.mark.timeout(300, func_only=True)
def test_compaction_with_small_disk_budget(start_cluster, tmp_path: Path) -> None:
    check_compaction_succeeds(start_cluster, tmp_path, "16MiB")


@pytest.mark.timeout(300, func_only=True)
def test_compaction_with_default_disk_budget_control(start_cluster, tmp_path: Path) -> None:
    check_compaction_succeeds(start_cluster, tmp_path, "16GiB")
