"""The temporary files of ordered scans must stay within `disk_budget`."""

from pathlib import Path

import psycopg
import pytest

from harness import Cluster

TASK_COUNT = 150
ROWS_PER_TASK = 256
# Each line has seven digits and a line end.
TASK_BYTES = 8 * ROWS_PER_TASK
FIRST_ID = 1_000_000
# Each row has 2 kB that do not compress.
SCHEMA = """
    CREATE FUNCTION generate_body() RETURNS bytea LANGUAGE sql
    RETURN (SELECT string_agg(sha512(float8send(random())), '') FROM generate_series(1, 32));
    CREATE TABLE orders (id int PRIMARY KEY, body bytea DEFAULT generate_body())
"""
SCAN_SQL = "SELECT id, length(body) FROM orders {condition} ORDER BY id DESC LIMIT 5000"


def load_overlapping_files(cluster: Cluster, tmp_path: Path) -> None:
    ids = [FIRST_ID + row * TASK_COUNT + task for task in range(TASK_COUNT) for row in range(ROWS_PER_TASK)]
    path = tmp_path / "ids.csv"
    path.write_text("id\n" + "".join(f"{key}\n" for key in ids))
    cluster.query(SCHEMA)
    # Compaction would merge the tasks' files.
    cluster.pause_node("compactor-0")
    cluster.run_command("load", "orders", path, f"--task-size={TASK_BYTES}", "--jobs=3")


def test_spill_beyond_the_budget_fails(start_cluster, tmp_path: Path) -> None:
    settings = {
        "compute.memory_budget": "256MiB",
        "compute.disk_budget": "16MiB",
        "settings.max_resident_table_rows": 0,
    }
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    load_overlapping_files(cluster, tmp_path)
    with cluster.connect_postgres(options="-c waterline.enable_offload=off") as connection:
        with pytest.raises(psycopg.errors.DiskFull, match="disk_budget of 16777216 bytes"):
            connection.execute(SCAN_SQL.format(condition=""))
        # The failed scan has released its reservations.
        rows = connection.execute(SCAN_SQL.format(condition=f"WHERE id < {FIRST_ID + 5000}")).fetchall()
    assert rows == [(key, 2048) for key in reversed(range(FIRST_ID, FIRST_ID + 5000))]
