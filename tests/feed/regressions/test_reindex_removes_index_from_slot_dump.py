"""A dump at a slot's snapshot has every index, even if REINDEX CONCURRENTLY has started since the slot's creation."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import POSTGRES_BIN_DIRECTORY, Cluster, wait_until
from harness.stock_postgres import run_stock_postgres

TIMEOUT_SECONDS = 120
PROGRESS_QUERY = (
    "SELECT FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots' AND current_locker_pid <> 0"
)


def check_dump(url: str, name: str, statement: str) -> None:
    with (
        psycopg.connect(url, autocommit=True) as observer,
        psycopg.connect(url, autocommit=True) as builder,
        ThreadPoolExecutor(1) as executor,
    ):
        builder.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'".encode())
        builder.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, email text)".encode())
        builder.execute(f"CREATE UNIQUE INDEX {name}_by_email ON {name} (email)".encode())
        with psycopg.connect(url, autocommit=True, replication="database") as sender:
            slot = sender.execute(f"CREATE_REPLICATION_SLOT {name} TEMPORARY LOGICAL pgoutput".encode()).fetchall()[0]
            build = executor.submit(builder.execute, statement.format(name).encode())
            wait_until(
                lambda: build.done() or observer.execute(PROGRESS_QUERY).fetchall(),
                "the end of the index build, or its wait for the slot's snapshot",
                TIMEOUT_SECONDS,
            )
            command = [
                POSTGRES_BIN_DIRECTORY / "pg_dump",
                "--schema-only",
                f"--table={name}",
                f"--snapshot={slot[2]}",
                url,
            ]
            dump = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        build.result()
    assert dump.returncode == 0, dump.stderr
    assert f"CREATE UNIQUE INDEX {name}_by_email ON" in dump.stdout


def test_dump_has_rebuilt_index(shared_cluster: Cluster) -> None:
    check_dump(shared_cluster.get_postgres_url(), "rebuilt", "REINDEX TABLE CONCURRENTLY {}")


def test_blocking_reindex_control(shared_cluster: Cluster) -> None:
    check_dump(shared_cluster.get_postgres_url(), "locked", "REINDEX TABLE {}")


def test_stock_postgres_control() -> None:
    with run_stock_postgres("wal_level=logical") as url:
        check_dump(url, "rebuilt", "REINDEX TABLE CONCURRENTLY {}")
