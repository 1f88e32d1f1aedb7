"""`waterline migrate` moves a table whose owner may not execute one of its functions, or refuses it in the report."""

import subprocess
from pathlib import Path

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE ROLE {name};
CREATE FUNCTION get_shard(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN id % 2; END';
REVOKE EXECUTE ON FUNCTION get_shard FROM PUBLIC;
CREATE TABLE orders (id int NOT NULL{check}) PARTITION BY LIST ({key});
CREATE TABLE odd_orders PARTITION OF orders (PRIMARY KEY (id)) FOR VALUES IN (1);
INSERT INTO orders VALUES (1); ALTER TABLE orders OWNER TO {name}; ALTER TABLE odd_orders OWNER TO {name}"""


def check_migration(cluster: Cluster, directory: Path, name: str, key: str, check: str) -> None:
    """`name` is that of the database and of the tables' owner."""
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(cluster, server_url, name, directory) as migration,
    ):
        cluster.query(f"CREATE ROLE {name}")
        migration.query_source(SCHEMA.format(name=name, key=key, check=check))
        command = migration.format_command("start", "--source", migration.source_url)
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        if result.returncode == 0:
            migration.run_command("cutover")
            assert migration.query_target("TABLE orders") == [(1,)]
        else:
            assert migration.query_source("SELECT slot_name FROM pg_replication_slots") == [], result.stderr
            assert "may not execute" in result.stderr


def test_function_in_partition_key(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "keyed_owner", "get_shard(id)", "")


def test_function_in_check_control(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "checked_owner", "id", " CHECK (get_shard(id) = 1)")
