"""A cutover fails if the source is written after its last check and before its last step."""

import itertools
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import CommandError, wait_until
from harness.fail_points import FailPoints
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

DATABASE_NUMBERS = itertools.count()
INSERT = "INSERT INTO orders VALUES (7)"
LOCK_WAITERS = "SELECT 1 FROM pg_locks WHERE NOT granted"
# The event trigger writes a published table when the cutover drops its publication.
AUDIT_SCHEMA = """
CREATE TABLE audit (id serial PRIMARY KEY);
CREATE FUNCTION record_ddl() RETURNS event_trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO public.audit DEFAULT VALUES; END';
CREATE EVENT TRIGGER record_ddl ON ddl_command_end WHEN TAG IN ('DROP PUBLICATION') EXECUTE FUNCTION record_ddl()"""


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@pytest.fixture
def migration(shared_cluster, fail_points: FailPoints, server_url: str, tmp_path: Path) -> Iterator[Migration]:
    with create_migration(shared_cluster, server_url, f"shop_{next(DATABASE_NUMBERS)}", tmp_path) as migration:
        migration.query_source("CREATE TABLE orders (id serial PRIMARY KEY)")
        migration.start_migration("--jobs=1")
        yield migration


def write_during_cutover(migration: Migration, fail_points: FailPoints, step: str, *writes: str) -> tuple[int, str]:
    """Runs `writes` on the source after `step`. Returns the exit code and the output of the cutover."""
    point_name = f"cutover_after_{step}"
    fail_points.enable_point(point_name)
    command = migration.spawn_command("cutover")
    fail_points.wait_for_pause(point_name)
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(lambda: [migration.query_source(write) for write in writes])
        wait_until(lambda: result.done() or migration.query_source(LOCK_WAITERS), "the write's commit or lock wait")
        fail_points.resume_thread(point_name)
        output, _ = command.communicate()
        result.result()
    return command.returncode, output


def require_failure(result: tuple[int, str], cause: str) -> None:
    exit_code, output = result
    assert exit_code != 0 and cause in output, output


def test_migration_continues_after_write_before_slot_drop(migration: Migration, fail_points: FailPoints) -> None:
    require_failure(write_during_cutover(migration, fail_points, "last_check", INSERT), "blocked writers")
    result = write_during_cutover(migration, fail_points, "last_check", "SELECT nextval('orders_id_seq')")
    require_failure(result, "a sequence has advanced")
    migration.run_command("cutover")
    assert migration.query_target("SELECT id, nextval('orders_id_seq') FROM orders") == [(7, 2)]


@pytest.mark.parametrize("step", ["slot_drop", "commit"])
def test_write_after_slot_drop_fails_each_run(migration: Migration, fail_points: FailPoints, step: str) -> None:
    require_failure(write_during_cutover(migration, fail_points, step, INSERT), "blocked writers")
    with pytest.raises(CommandError, match=r"public\.orders: the source has 1 rows"):
        migration.run_command("cutover")
    migration.query_source("DELETE FROM orders")
    require_failure(write_during_cutover(migration, fail_points, "comparison", INSERT), "blocked writers")


def test_write_after_loss_of_lock_is_applied(migration: Migration, fail_points: FailPoints) -> None:
    terminate_holder = """SELECT pg_terminate_backend(pid, 60000) FROM pg_locks
        WHERE relation = 'orders'::regclass AND mode = 'ShareLock'"""
    exit_code, output = write_during_cutover(migration, fail_points, "last_check", terminate_holder, INSERT)
    assert exit_code == 0, output
    assert migration.query_target("TABLE orders") == [(7,)]


def test_event_trigger_does_not_block_cutover(shared_cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "audited_shop", tmp_path) as migration:
        migration.query_source(AUDIT_SCHEMA)
        migration.start_migration("--jobs=1")
        assert "ready for the application" in migration.run_command("cutover")
