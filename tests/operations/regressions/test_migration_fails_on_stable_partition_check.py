"""`waterline migrate` moves a partitioned table whose NOT VALID check calls a stable or volatile built-in function."""

from pathlib import Path

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE ROLE {name}; GRANT CREATE ON SCHEMA public TO {name}; SET ROLE {name};
CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz) PARTITION BY RANGE (id);
ALTER TABLE events ADD CHECK (created_at <= {limit}) NOT VALID;
CREATE TABLE first_events PARTITION OF events FOR VALUES FROM (0) TO (10);
INSERT INTO events VALUES (1, '2020-01-01')"""


def check_migration(cluster: Cluster, directory: Path, name: str, limit: str) -> None:
    """`name` is that of the database and of the unprivileged owner."""
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(cluster, server_url, name, directory) as migration,
    ):
        cluster.query(f"CREATE ROLE {name}")
        migration.query_source(SCHEMA.format(name=name, limit=limit))
        migration.start_migration()
        migration.run_command("cutover")
        assert migration.query_target("SELECT id FROM events") == [(1,)]


def test_check_with_time_functions(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(
        shared_cluster, tmp_path, "stable_check", "now() + interval '1 day' AND created_at > date '2000-01-01'"
    )


def test_check_with_other_stable_function(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(
        shared_cluster, tmp_path, "formatted_check", "to_timestamp(format('%s', 2100 + random(0, 1)), 'YYYY')"
    )
