"""After restarts of the source during the copy, each row must reach the target once."""

import json
from pathlib import Path

import psutil
from psycopg.conninfo import conninfo_to_dict

from harness.cluster import run_process
from harness.migration import Migration, create_migration
from harness.paths import POSTGRES_BIN_DIRECTORY
from harness.stock_postgres import get_command_prefix, run_stock_postgres

# Each table exceeds 32 MiB, so that it is copied as a job of two tasks. `events` is the smaller one at first.
SCHEMA = """
CREATE TABLE events (id int, body text); ALTER TABLE events REPLICA IDENTITY FULL;
CREATE TABLE orders (id int PRIMARY KEY, body text);
INSERT INTO events SELECT id, repeat('x', 1900) FROM generate_series(1, 17000) AS id;
INSERT INTO orders SELECT id, repeat('x', 1900) FROM generate_series(1, 17400) AS id"""
LATER_INSERT = "INSERT INTO events SELECT id, repeat('x', 1900) FROM generate_series(17001, 18000) AS id"
POINT_NAME = "migration_before_copy_task"
RESTART_COUNT = 2
COUNT_QUERY = "SELECT count(*), count(DISTINCT id) FROM events"


def restart_source(migration: Migration) -> None:
    directory = str(conninfo_to_dict(migration.source_url)["host"])
    control = [*get_command_prefix(directory), POSTGRES_BIN_DIRECTORY / "pg_ctl", "-D", directory]
    run_process(*control, "-l", f"{directory}/log", "-m", "immediate", "restart")


def test_two_source_restarts_during_copy(cluster, fail_points, tmp_path: Path) -> None:
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(cluster, server_url, "shop", tmp_path) as migration,
    ):
        migration.query_source(SCHEMA)
        fail_points.enable_point(POINT_NAME)
        command = migration.spawn_command("start", "--source", migration.source_url, "--jobs=1")
        for restart_number in range(1, RESTART_COUNT + 1):
            fail_points.wait_for_pause(POINT_NAME)
            # The machine of the source and the tool restarts.
            psutil.Process(json.loads(migration.get_path("worker.json").read_text())["process"]["pid"]).kill()
            command.communicate()
            fail_points.resume_thread(POINT_NAME)
            restart_source(migration)
            if restart_number == RESTART_COUNT:
                migration.query_source(LATER_INSERT)
            else:
                fail_points.enable_point(POINT_NAME)
            command = migration.spawn_command("start")
        output, _ = command.communicate()
        assert command.returncode == 0, output
        migration.run_command("cutover")
        assert migration.query_target(COUNT_QUERY) == migration.query_source(COUNT_QUERY) == [(18000, 18000)]
