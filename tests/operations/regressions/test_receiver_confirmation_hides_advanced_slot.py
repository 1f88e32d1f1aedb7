"""A slot that another client has advanced fails the migration, also if the worker pauses as its receiver connects."""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

import psutil
import pytest

from harness.cluster import CommandError
from harness.migration import Migration, create_migration
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres

ADVANCE_QUERY = "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_flush_lsn()) FROM pg_replication_slots"
QUERY = "SELECT id FROM orders ORDER BY id"


@pytest.fixture
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@contextmanager
def suspend_process(process: psutil.Process) -> Iterator[None]:
    process.suspend()
    try:
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED, "the suspension")
        yield
    finally:
        process.resume()


def find_worker_with_receiver(command_pid: int) -> psutil.Process | None:
    descendants = psutil.Process(command_pid).children(recursive=True)
    return next((process.parent() for process in descendants if process.name() == "pg_recvlogical"), None)


def check_cutover(migration: Migration, is_worker_paused: bool) -> None:
    migration.query_source("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    migration.start_migration("--jobs=1")
    migration.kill_worker()
    wait_until(lambda: not migration.query_source("SELECT 1 FROM pg_replication_slots WHERE active"), "an idle slot")
    migration.query_source("INSERT INTO orders VALUES (2)")
    migration.query_source(ADVANCE_QUERY)
    migration.query_source("INSERT INTO orders VALUES (3)")
    [(postmaster_pid,)] = migration.query_source("SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)::int")
    postmaster = psutil.Process(postmaster_pid)
    # The suspended postmaster only orders the worker's pause before the receiver's connection.
    with suspend_process(postmaster):
        command = migration.spawn_command("start")
        worker = wait_until(lambda: find_worker_with_receiver(command.pid), "the receiver's start")
        with suspend_process(worker) if is_worker_paused else nullcontext():
            postmaster.resume()
            if is_worker_paused:
                migration.wait_until_received()
    command.communicate()
    try:
        migration.run_command("cutover")
    except CommandError as error:
        assert "advanced or replaced the slot" in str(error)
        return
    assert migration.query_target(QUERY) == migration.query_source(QUERY)


def test_receiver_confirmation_hides_advanced_slot(shared_cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "paused", tmp_path) as migration:
        check_cutover(migration, is_worker_paused=True)


def test_receiver_confirmation_hides_advanced_slot_control(shared_cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "running", tmp_path) as migration:
        check_cutover(migration, is_worker_paused=False)
