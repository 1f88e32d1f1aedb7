"""A slot's exported snapshot must show the catalog of the slot's position, or fail."""

import subprocess

import psycopg
import pytest

from harness import POSTGRES_BIN_DIRECTORY, Cluster

SCHEMA = """
DROP SCHEMA public CASCADE; CREATE SCHEMA public;
CREATE TABLE orders (id int PRIMARY KEY, region text); INSERT INTO orders VALUES (1, NULL), (2, 'EU');
CREATE TABLE refunds (id int PRIMARY KEY); INSERT INTO refunds VALUES (1)"""
LATER_CHANGES = {
    "not_null": "UPDATE orders SET region = 'EU'; ALTER TABLE orders ALTER region SET NOT NULL",
    "dropped_table": "DROP TABLE refunds",
    "dropped_column": "ALTER TABLE orders DROP region",
}


def dump_database(url: str, *options: str) -> list[str] | None:
    """Returns `None` if `pg_dump` fails."""
    result = subprocess.run([POSTGRES_BIN_DIRECTORY / "pg_dump", *options, url], capture_output=True, text=True)
    lines = [line for line in result.stdout.splitlines() if not line.startswith(("\\restrict", "\\unrestrict"))]
    return lines if result.returncode == 0 else None


def check_dump_at_slot(url: str, later_sql: str) -> bool:
    """Returns whether the dump succeeded."""
    with (
        psycopg.connect(url, autocommit=True) as writer,
        psycopg.connect(url, autocommit=True, replication="database") as sender,
    ):
        writer.execute(SCHEMA)
        expected_dump = dump_database(url)
        assert expected_dump
        slot_name = f"first_copy_{sender.info.backend_pid}"
        command = f"CREATE_REPLICATION_SLOT {slot_name} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')"
        snapshot_name = sender.execute(command.encode()).fetchall()[0][2]
        writer.execute(later_sql.encode())
        dump = dump_database(url, f"--snapshot={snapshot_name}")
        assert dump is None or dump == expected_dump
        return dump is not None


@pytest.mark.parametrize("change_name", LATER_CHANGES)
def test_dump_has_schema_of_slot_position(shared_cluster: Cluster, change_name: str) -> None:
    check_dump_at_slot(shared_cluster.get_postgres_url(), LATER_CHANGES[change_name])


@pytest.mark.xfail(
    strict=True,
    reason="other: After DDL, catalog queries and `pg_dump` under a slot's snapshot fail with 40001.",
)
def test_dump_succeeds_after_ddl(shared_cluster: Cluster) -> None:
    assert check_dump_at_slot(shared_cluster.get_postgres_url(), LATER_CHANGES["not_null"])


@pytest.mark.parametrize("later_sql", ["UPDATE orders SET region = 'EU'", "ANALYZE orders", "CREATE TEMP TABLE t ()"])
def test_dump_succeeds_without_ddl(shared_cluster: Cluster, later_sql: str) -> None:
    assert check_dump_at_slot(shared_cluster.get_postgres_url(), later_sql)


def test_rows_stay_readable_after_ddl(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_postgres() as reader, shared_cluster.connect_postgres(replication="database") as sender:
        reader.execute(SCHEMA)
        snapshot_name = sender.execute("CREATE_REPLICATION_SLOT rows_only TEMPORARY LOGICAL pgoutput").fetchall()[0][2]
        reader.execute("DELETE FROM orders; DROP TABLE refunds")
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot_name}'")
        assert reader.execute("TABLE orders").fetchall() == [(1, None), (2, "EU")]
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute("TABLE pg_tables")
        reader.execute("ROLLBACK")
        assert reader.execute("TABLE pg_tables").rowcount > 0
