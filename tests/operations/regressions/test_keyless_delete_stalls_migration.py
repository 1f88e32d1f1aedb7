"""One DELETE in a table without a key must not need temporary space for the whole table."""

from pathlib import Path

from harness.migration import create_migration
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres

# 160 MB of rows, against a compute node's budget of 128 MiB.
SETTINGS = {"compute.disk_budget": "128MiB"}
ROWS = "INSERT INTO events SELECT id, repeat('x', 1600) FROM generate_series(1, 100000) AS id"
QUERY = "SELECT id FROM events WHERE id = 7"


def test_delete_in_keyless_table_above_disk_budget(start_cluster, tmp_path: Path) -> None:
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(start_cluster(SETTINGS), server_url, "shop", tmp_path) as migration,
    ):
        migration.query_source(f"CREATE TABLE events (id int, body text); {ROWS}")
        migration.query_source("ALTER TABLE events REPLICA IDENTITY FULL")
        migration.start_migration()
        migration.query_source("DELETE FROM events WHERE id = 7")
        wait_until(lambda: migration.query_target(QUERY) == [], "the DELETE", 120)
