"""By default, `waterline migrate` applies a source transaction of several batches atomically."""

from pathlib import Path

from harness import Cluster, wait_until
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE TABLE logs (id int, body text); ALTER TABLE logs REPLICA IDENTITY FULL;
CREATE TABLE items (id int PRIMARY KEY, body text)"""
FIRST_TRANSACTION = """
WITH ids AS (INSERT INTO items SELECT generate_series(1, 70000) RETURNING id)
INSERT INTO logs SELECT id, repeat('x', 1000) FROM ids;
DELETE FROM logs WHERE id % 1000 = 1; UPDATE logs SET body = 'y' WHERE id % 1000 = 2;
UPDATE items SET body = 'z' WHERE id % 100 = 0; DELETE FROM items WHERE id % 100 = 1"""
SECOND_TRANSACTION = """
INSERT INTO items VALUES (-1); TRUNCATE logs, items;
INSERT INTO items SELECT id, repeat('x', 1000) FROM generate_series(1, 80000) AS id;
UPDATE items SET body = 'q' WHERE id % 500 = 0; DELETE FROM items WHERE id % 500 = 1; INSERT INTO items VALUES (1)"""


def test_transaction_of_several_batches_survives_kill(shared_cluster: Cluster, tmp_path: Path) -> None:
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, "shop", tmp_path) as migration,
    ):
        migration.query_source(SCHEMA)
        migration.start_migration()
        with shared_cluster.connect_postgres(database=migration.database, autocommit=False) as blocker:
            # The applier waits for this key before it can commit.
            blocker.execute("INSERT INTO items VALUES (40000) ON CONFLICT DO NOTHING")
            migration.query_source(FIRST_TRANSACTION)
            wait_until(migration.has_target_lock_waiter, "the applier's lock wait")
            assert migration.query_target("SELECT count(*) FROM logs") == [(0,)]
            migration.kill_worker()
            blocker.rollback()
        migration.run_command("start")
        migration.run_command("verify")
        assert migration.query_target("SELECT count(*), count(DISTINCT id) FROM logs") == [(69930, 69930)]
        assert not migration.get_path("spool/000000000000").exists()
        migration.query_source(SECOND_TRANSACTION)
        migration.run_command("verify")
