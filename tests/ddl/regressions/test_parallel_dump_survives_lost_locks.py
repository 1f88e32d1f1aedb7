"""A parallel pg_dump whose node misses DDL has the rows of its snapshot, or fails."""

import os
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest

from harness import POSTGRES_BIN_DIRECTORY, Cluster, wait_until
from harness.cluster import run_process

# pg_dump starts with the largest tables, so its two workers reach `refunds` last.
SCHEMA = """
CREATE TABLE orders_1 AS SELECT generate_series(1, 10000) AS id;
CREATE TABLE orders_2 AS SELECT generate_series(1, 10000) AS id;
CREATE TABLE refunds (id int, amount int);
INSERT INTO refunds VALUES (1, 10), (2, 20);
ANALYZE;
"""
EXPECTED_LINES = ["1\t10", "2\t20"]
MIGRATIONS = {
    "replace_table": """
        CREATE TABLE new_refunds AS TABLE refunds;
        DROP TABLE refunds;
        ALTER TABLE new_refunds RENAME TO refunds;
    """,
    "replace_column": """
        ALTER TABLE refunds RENAME amount TO old_amount;
        ALTER TABLE refunds ADD amount bigint;
        UPDATE refunds SET amount = old_amount;
    """,
}
DUMP_OPTIONS = ["--format=directory", "--jobs=2", "--compress=0", "--no-sync"]
LOCK_COUNT_QUERY = "SELECT count(*) FROM pg_locks WHERE relation::regclass::text LIKE 'orders\\__' AND granted = {}"


def build_dump_command(cluster: Cluster, directory: Path) -> list[object]:
    return [POSTGRES_BIN_DIRECTORY / "pg_dump", *DUMP_OPTIONS, "-f", directory, cluster.get_postgres_url(0)]


def list_data_file_names(directory: Path) -> dict[str, str]:
    """Returns the name of each table's file in a dump."""
    entries = [
        line.split() for line in run_process(POSTGRES_BIN_DIRECTORY / "pg_restore", "-l", directory).splitlines()
    ]
    return {entry[6]: entry[0].replace(";", ".dat") for entry in entries if entry[3:5] == ["TABLE", "DATA"]}


@contextmanager
def block_dump_workers(cluster: Cluster, directory: Path, file_names: dict[str, str]) -> Iterator[subprocess.Popen]:
    """Both workers have the snapshot, and wait to open a FIFO as their first output file. On exit the dump ends."""
    fifo_paths = [directory / file_names[table] for table in ("orders_1", "orders_2")]
    with cluster.connect_postgres(0, autocommit=False) as locker:
        locker.execute("LOCK TABLE orders_1")
        process = subprocess.Popen(list(map(str, build_dump_command(cluster, directory))))
        wait_until(lambda: cluster.query(LOCK_COUNT_QUERY.format(False)) == [(1,)], "the dump's wait for orders_1")
        for path in fifo_paths:
            os.mkfifo(path)
    try:
        wait_until(lambda: cluster.query(LOCK_COUNT_QUERY.format(True)) == [(4,)], "the locks of both workers")
        yield process
    finally:
        # A descriptor that also writes never blocks in `open`. The threads see the end of input once it is closed.
        descriptors = [os.open(path, os.O_RDWR) for path in fifo_paths]
        with ThreadPoolExecutor() as executor, open(fifo_paths[0], "rb") as first, open(fifo_paths[1], "rb") as second:
            reads = [executor.submit(file.read) for file in (first, second)]
            process.wait()
            for descriptor in descriptors:
                os.close(descriptor)
            for read in reads:
                read.result()


def dump_refunds(cluster: Cluster, directory: Path, migration: str, is_paused: bool) -> list[str] | None:
    """Returns the dumped rows of `refunds`, or None if pg_dump has failed."""
    cluster.query(SCHEMA)
    run_process(*build_dump_command(cluster, directory / "earlier"))
    file_names = list_data_file_names(directory / "earlier")
    with block_dump_workers(cluster, directory / "dump", file_names) as process:
        if is_paused:
            cluster.pause_node("compute-0")
            cluster.query(migration, compute_index=1)
            cluster.resume_node("compute-0")
            wait_until(lambda: cluster.query("SELECT count(*) FROM refunds"), ignored_errors=(psycopg.Error,))
        else:
            with pytest.raises(psycopg.errors.LockNotAvailable):
                cluster.query(f"SET lock_timeout = '100ms'; {migration}", compute_index=1)
    if process.returncode != 0:
        return None
    return sorted((directory / "dump" / file_names["refunds"]).read_text().split("\\.")[0].splitlines())


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(computes=2, log_nodes=1, page_servers=1)


@pytest.mark.parametrize("name", MIGRATIONS)
def test_dump_on_a_skipped_node_is_complete_or_fails(cluster: Cluster, tmp_path: Path, name: str) -> None:
    assert dump_refunds(cluster, tmp_path, MIGRATIONS[name], is_paused=True) in (EXPECTED_LINES, None)


def test_dump_blocks_the_migration_without_a_pause_control(cluster: Cluster, tmp_path: Path) -> None:
    assert dump_refunds(cluster, tmp_path, MIGRATIONS["replace_table"], is_paused=False) == EXPECTED_LINES
