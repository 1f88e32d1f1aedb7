"""A migration fails if its source exchanges the names of two tables."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import CommandError
from harness.fail_points import FailPoints
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE SCHEMA live; CREATE SCHEMA staging;
CREATE TABLE live.prices (id int PRIMARY KEY, amount int);
CREATE TABLE staging.prices (id int PRIMARY KEY, amount int);
INSERT INTO live.prices VALUES (1, 10)"""
EXCHANGES = {
    "schemas": "ALTER SCHEMA live RENAME TO previous; ALTER SCHEMA staging RENAME TO live; "
    "ALTER SCHEMA previous RENAME TO staging",
    "tables": "CREATE SCHEMA previous; ALTER TABLE live.prices SET SCHEMA previous; "
    "ALTER TABLE staging.prices SET SCHEMA live; ALTER TABLE previous.prices SET SCHEMA staging; DROP SCHEMA previous",
}
QUERY = "SELECT * FROM live.prices ORDER BY id"


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


def check_cutover(migration: Migration, exchange_script: str | None) -> None:
    migration.query_source(SCHEMA)
    migration.start_migration("--jobs=1")
    migration.query_source("INSERT INTO staging.prices VALUES (1, 20), (2, 30)")
    if exchange_script:
        migration.query_source(exchange_script)
    migration.query_source("INSERT INTO live.prices VALUES (3, 40)")
    try:
        migration.run_command("cutover")
    except CommandError as error:
        assert exchange_script and "schema has changed" in str(error)
        return
    assert migration.query_target(QUERY) == migration.query_source(QUERY)


@pytest.mark.parametrize("kind", EXCHANGES)
def test_migration_misses_exchanged_tables(shared_cluster, server_url: str, tmp_path: Path, kind: str) -> None:
    with create_migration(shared_cluster, server_url, f"exchanged_{kind}", tmp_path) as migration:
        check_cutover(migration, EXCHANGES[kind])


def test_migration_misses_exchanged_tables_control(shared_cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "unchanged", tmp_path) as migration:
        check_cutover(migration, None)


def test_copy_detects_exchange(shared_cluster, fail_points: FailPoints, server_url: str, tmp_path: Path) -> None:
    """The comparison of the schemas follows the copy, so it would miss an exchange that is undone by then."""
    with create_migration(shared_cluster, server_url, "exchanged_during_copy", tmp_path) as migration:
        # The table exceeds 64 MiB, so it is copied as a job of several tasks. Its name needs quoting.
        migration.query_source("""CREATE SCHEMA live; CREATE SCHEMA staging;
            CREATE TABLE live."a$$'b" (id int PRIMARY KEY, body text);
            CREATE TABLE staging."a$$'b" (id int PRIMARY KEY, body text);
            INSERT INTO live."a$$'b" SELECT id, repeat('x', 1900) FROM generate_series(1, 34000) AS id""")
        fail_points.enable_point("migration_before_copy_task")
        command = migration.spawn_command("start", "--jobs=1", "--source", migration.source_url)
        fail_points.wait_for_pause("migration_before_copy_task")
        migration.query_source(EXCHANGES["schemas"])
        fail_points.resume_thread("migration_before_copy_task")
        output, _ = command.communicate()
        assert command.returncode != 0
        assert """live."a$$'b" was renamed or replaced""" in output
        assert migration.query_target('''SELECT count(*) FROM live."a$$'b"''') == [(0,)]
