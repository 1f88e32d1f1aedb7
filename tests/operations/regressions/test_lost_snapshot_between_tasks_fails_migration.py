"""If the copy's snapshot is lost, the worker must copy the unfinished tables again without an operator."""

from pathlib import Path

import pytest

from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

# The table exceeds 64 MiB, so it is copied as a job of three tasks.
SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, body text);
INSERT INTO orders SELECT id, repeat('x', 1900) FROM generate_series(1, 34000) AS id"""
POINT_NAME = "migration_before_copy_task"
TERMINATE_EXPORTER = """
SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
WHERE backend_type = 'walsender' AND state = 'idle in transaction'"""


@pytest.mark.parametrize("finished_task_count", [0, 1])
def test_copy_restarts_after_loss_of_snapshot(
    shared_cluster, fail_points, tmp_path: Path, finished_task_count: int
) -> None:
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, f"shop_{finished_task_count}", tmp_path) as migration,
    ):
        migration.query_source(SCHEMA)
        fail_points.enable_point(POINT_NAME)
        command = migration.spawn_command("start", "--source", migration.source_url, "--jobs=1")
        fail_points.wait_for_pause(POINT_NAME)
        for _ in range(finished_task_count):
            fail_points.enable_point(POINT_NAME)
            fail_points.resume_thread(POINT_NAME)
            fail_points.wait_for_pause(POINT_NAME)
        assert migration.query_source(TERMINATE_EXPORTER) == [(True,)]
        # The first task has these rows, and the next snapshot does not.
        migration.query_source("DELETE FROM orders WHERE id < 50")
        fail_points.resume_thread(POINT_NAME)
        output, _ = command.communicate()
        assert migration.get_status()["phase"] == "following", output
        migration.run_command("verify")
