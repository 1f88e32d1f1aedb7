"""A slot's exported snapshot must show the catalog of the slot's position, or fail."""

import itertools
import subprocess

import psycopg
import pytest

from harness import POSTGRES_BIN_DIRECTORY, Cluster, wait_until
from harness.change_feed import Connection
from harness.migration import fetch_rows

SCHEMA = """
DROP SCHEMA public CASCADE; CREATE SCHEMA public;
CREATE TABLE orders (id int PRIMARY KEY, region text); INSERT INTO orders VALUES (1, NULL), (2, 'EU');
CREATE TABLE refunds (id int PRIMARY KEY); INSERT INTO refunds VALUES (1)"""
LATER_CHANGES = {
    "not_null": "UPDATE orders SET region = 'EU'; ALTER TABLE orders ALTER region SET NOT NULL",
    "dropped_table": "DROP TABLE refunds",
    "dropped_column": "ALTER TABLE orders DROP region",
}
HOLDERS_QUERY = "SELECT 1 FROM pg_stat_activity WHERE usename = 'pg_waterline_peer' AND state = 'idle in transaction'"
SLOT_NUMBERS = itertools.count()


def dump_database(url: str, *options: str) -> list[str] | None:
    """Returns `None` if `pg_dump` fails."""
    result = subprocess.run([POSTGRES_BIN_DIRECTORY / "pg_dump", *options, url], capture_output=True, text=True)
    lines = [line for line in result.stdout.splitlines() if not line.startswith(("\\restrict", "\\unrestrict"))]
    return lines if result.returncode == 0 else None


def create_held_slot(sender: Connection, reader_url: str) -> str:
    """Returns the name of a new slot's snapshot. A node that stalls during the creation does not hold it."""

    def try_create_slot() -> str | None:
        slot_name = f"first_copy_{next(SLOT_NUMBERS)}"
        command = f"CREATE_REPLICATION_SLOT {slot_name} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')"
        snapshot_name = str(sender.execute(command.encode()).fetchall()[0][2])
        return snapshot_name if fetch_rows(reader_url, f"{HOLDERS_QUERY} AND query LIKE '%{snapshot_name}%'") else None

    return wait_until(try_create_slot, "a slot whose snapshot the reader's node holds")


def check_dump_at_slot(url: str, later_sql: str, reader_url: str | None = None) -> bool:
    """Returns whether the dump succeeded."""
    with (
        psycopg.connect(url, autocommit=True) as writer,
        psycopg.connect(url, autocommit=True, replication="database") as sender,
    ):
        writer.execute(SCHEMA)
        expected_dump = dump_database(url)
        assert expected_dump
        snapshot_name = create_held_slot(sender, reader_url or url)
        writer.execute(later_sql.encode())
        dump = dump_database(reader_url or url, f"--snapshot={snapshot_name}")
        assert dump is None or dump == expected_dump
        return dump is not None


@pytest.mark.parametrize("change_name", LATER_CHANGES)
def test_dump_has_schema_of_slot_position(shared_cluster: Cluster, change_name: str) -> None:
    check_dump_at_slot(shared_cluster.get_postgres_url(), LATER_CHANGES[change_name])


@pytest.mark.parametrize("reader_index", [0, 1])
@pytest.mark.parametrize(
    "later_sql", [LATER_CHANGES["not_null"], "CREATE TABLE notes AS SELECT 1; CREATE INDEX ON orders (region)"]
)
def test_dump_succeeds_after_ddl(shared_cluster: Cluster, reader_index: int, later_sql: str) -> None:
    assert check_dump_at_slot(
        shared_cluster.get_postgres_url(), later_sql, shared_cluster.get_postgres_url(reader_index)
    )


def test_next_statement_releases_snapshot(shared_cluster: Cluster) -> None:
    url = shared_cluster.get_postgres_url()
    with shared_cluster.connect_postgres(replication="database") as sender:
        sender.execute(SCHEMA)
        create_held_slot(sender, url)
        sender.execute("SET lock_timeout = '60s'")
        sender.execute("CREATE INDEX CONCURRENTLY ON orders (region)")
        wait_until(lambda: not fetch_rows(url, HOLDERS_QUERY), "the end of the snapshot's session")


@pytest.mark.parametrize("later_sql", ["UPDATE orders SET region = 'EU'", "ANALYZE orders", "CREATE TEMP TABLE t ()"])
def test_dump_succeeds_without_ddl(shared_cluster: Cluster, later_sql: str) -> None:
    assert check_dump_at_slot(shared_cluster.get_postgres_url(), later_sql)


def test_rows_stay_readable_after_release_and_ddl(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_postgres() as reader, shared_cluster.connect_postgres(replication="database") as sender:
        reader.execute(SCHEMA)
        snapshot_name = sender.execute("CREATE_REPLICATION_SLOT rows_only TEMPORARY LOGICAL pgoutput").fetchall()[0][2]
        sender.execute("IDENTIFY_SYSTEM")
        wait_until(lambda: not reader.execute(HOLDERS_QUERY).rowcount, "the end of the snapshot's session")
        reader.execute("DELETE FROM orders; DROP TABLE refunds")
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot_name}'")
        assert reader.execute("TABLE orders").fetchall() == [(1, None), (2, "EU")]
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute("TABLE pg_tables")
        reader.execute("ROLLBACK")
        assert reader.execute("TABLE pg_tables").rowcount > 0
