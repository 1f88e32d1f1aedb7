"""`waterline migrate` copies a table of more than 32 MiB in which a page range has no visible row."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster
from harness.migration import Migration, create_migration
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres

DATABASE_NUMBERS = itertools.count()
# The table has about 39 MiB, so it is copied as a job of two tasks.
SCHEMA = """
CREATE TABLE events (id int PRIMARY KEY, body text) WITH (autovacuum_enabled = off);
INSERT INTO events SELECT id, repeat('x', 1500) FROM generate_series(1, 25000) AS id"""


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


def check_start(migration: Migration, source_url: str) -> None:
    command = migration.spawn_command("start", "--source", source_url)

    def has_exited_or_failed() -> bool:
        return command.poll() is not None or "finished tasks" in (migration.get_status().get("error") or "")

    try:
        wait_until(has_exited_or_failed, "the end of the copy, or its error")
        assert command.poll() == 0, migration.get_status()
    finally:
        command.kill()
        command.communicate()
    query = "SELECT count(*), sum(id) FROM events"
    assert migration.query_target(query) == migration.query_source(query)


def check_copy(cluster: Cluster, server_url: str, state_directory: Path, deletion_condition: str) -> None:
    with create_migration(cluster, server_url, f"purged_{next(DATABASE_NUMBERS)}", state_directory) as migration:
        migration.query_source(f"{SCHEMA}; DELETE FROM events WHERE {deletion_condition}")
        check_start(migration, migration.source_url)


@pytest.mark.parametrize("deletion_condition", ["id <= 24000", "true"], ids=["oldest_rows", "all_rows"])
def test_page_range_without_rows(
    shared_cluster: Cluster, server_url: str, tmp_path: Path, deletion_condition: str
) -> None:
    check_copy(shared_cluster, server_url, tmp_path, deletion_condition)


def test_export_without_rows(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    shared_cluster.query("CREATE ROLE event_owner")
    with create_migration(shared_cluster, server_url, "purged_export", tmp_path) as migration:
        # The role may not disable the event trigger, so the table is read by one export.
        migration.query_source(f"""{SCHEMA}; DELETE FROM events;
            CREATE ROLE event_owner; ALTER TABLE events OWNER TO event_owner;
            CREATE ROLE exporter LOGIN REPLICATION IN ROLE event_owner;
            GRANT CREATE ON DATABASE purged_export TO exporter;
            CREATE FUNCTION ignore_event() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
            CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION ignore_event()""")
        check_start(migration, f"{migration.source_url}&user=exporter")
        assert '"fires_event_triggers":true' in migration.get_path("plan.json").read_text().replace(" ", "")


def test_rows_in_each_page_range_control(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_copy(shared_cluster, server_url, tmp_path, "id % 25 <> 0")
