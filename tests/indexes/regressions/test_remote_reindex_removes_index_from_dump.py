"""A dump has every index under its own name, even if another node runs REINDEX CONCURRENTLY."""

import subprocess

import pytest

from harness import POSTGRES_BIN_DIRECTORY, Cluster, wait_until
from harness.sessions import get_summary, open_sessions

SCHEMA = "CREATE TABLE orders (id int PRIMARY KEY, email text); CREATE UNIQUE INDEX by_email ON orders (email)"
REINDEX = "REINDEX TABLE CONCURRENTLY orders"
BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"
INDEX_QUERY = "SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 'orders'::regclass ORDER BY 1"
WAIT_QUERY = "SELECT 1 FROM pg_stat_activity WHERE {} = ANY (pg_blocking_pids(pid))"


@pytest.mark.parametrize("builder_index", [1, 0], ids=["other_node", "same_node_control"])
def test_dump_at_exported_snapshot_has_index(shared_cluster: Cluster, builder_index: int) -> None:
    with open_sessions(shared_cluster, builder_index, 0) as (builder, exporter):
        builder.run_checked(SCHEMA)
        options = [f"--schema={builder.run('SELECT current_schema')}", "--schema-only"]
        exporter.run_checked(BEGIN)
        options.append(f"--snapshot={exporter.run('SELECT pg_export_snapshot()')}")
        build = builder.start(REINDEX)
        wait_until(lambda: build.done() or shared_cluster.query(WAIT_QUERY.format(exporter.pid)), "the REINDEX", 60)
        command = [POSTGRES_BIN_DIRECTORY / "pg_dump", *options, shared_cluster.get_postgres_url()]
        dump = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
        exporter.run_checked("COMMIT")
        assert get_summary(build) == "REINDEX"
        assert "CREATE UNIQUE INDEX by_email ON" in dump.stdout


def test_catalog_reader_sees_original_name(shared_cluster: Cluster) -> None:
    """A `pg_dump` without `--snapshot` queries the catalog and locks its tables before it reads the indexes."""
    with open_sessions(shared_cluster, 1, 0) as (builder, reader):
        builder.run_checked(SCHEMA)
        expected_definitions = builder.run(INDEX_QUERY)
        reader.run_checked(f"{BEGIN}; SAVEPOINT probe; TABLE pg_extension; ROLLBACK TO probe")
        reader.run_checked("LOCK orders IN ACCESS SHARE MODE")
        build = builder.start(REINDEX)
        wait_until(lambda: build.done() or shared_cluster.query(WAIT_QUERY.format(reader.pid)), "the REINDEX", 60)
        definitions = reader.run(INDEX_QUERY)
        reader.run_checked("COMMIT")
        assert (definitions, get_summary(build)) == (expected_definitions, "REINDEX")


@pytest.mark.parametrize("reader_sql", ["BEGIN; TABLE pg_extension", f"{BEGIN}; TABLE notes"])
def test_other_transactions_are_not_awaited(shared_cluster: Cluster, reader_sql: str) -> None:
    with open_sessions(shared_cluster, 1, 0) as (builder, reader):
        builder.run_checked(f"{SCHEMA}; CREATE TABLE notes ()")
        reader.run_checked(reader_sql)
        assert builder.run(REINDEX) == "REINDEX"


def test_wait_obeys_lock_timeout(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 1, 0) as (builder, reader):
        builder.run_checked(f"{SCHEMA}; SET lock_timeout = '500ms'")
        reader.run_checked(f"{BEGIN}; TABLE pg_extension")
        assert builder.run(REINDEX) == "55P03"
