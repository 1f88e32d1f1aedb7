"""A cutover that is paused or killed after any step never succeeds without a write of the source."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import CommandError
from harness.fail_points import FailPoints
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

DATABASE_NUMBERS = itertools.count()
STEPS_BEFORE_LAST_CHECK = ["catch_up", "refresh", "sequences", "finalization"]
STEPS_WITH_SLOT = [*STEPS_BEFORE_LAST_CHECK, "last_check"]
STEPS_WITHOUT_SLOT = ["slot_drop", "commit", "comparison"]
SCHEMA = """
CREATE TABLE orders (id serial PRIMARY KEY, total int);
INSERT INTO orders (total) VALUES (-1);
ALTER TABLE orders ADD CONSTRAINT positive CHECK (total > 0) NOT VALID;
CREATE MATERIALIZED VIEW revenue AS SELECT sum(total) FROM orders"""
UPDATE = "UPDATE orders SET total = 7; REFRESH MATERIALIZED VIEW revenue"
NEXTVAL = "SELECT nextval('orders_id_seq')"
CREATE_TABLE = "CREATE TABLE refunds AS SELECT 1 AS id"
STATE_QUERY = """SELECT (SELECT array_agg(orders::text) FROM orders), (TABLE revenue),
    (SELECT count(*) FROM pg_constraint WHERE conname = 'positive'), to_regnamespace('waterline_migration')"""
SOURCE_OBJECTS = "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication"


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@pytest.fixture
def migration(shared_cluster, fail_points: FailPoints, server_url: str, tmp_path: Path) -> Iterator[Migration]:
    with create_migration(shared_cluster, server_url, f"shop_{next(DATABASE_NUMBERS)}", tmp_path) as migration:
        migration.query_source(SCHEMA)
        migration.start_migration("--jobs=1")
        yield migration


def run_paused_cutover(migration: Migration, fail_points: FailPoints, step: str, write: str | None) -> str:
    """Runs `write` on the source after `step`, or else kills the cutover there. Returns the output of the failure."""
    point_name = f"cutover_after_{step}"
    fail_points.enable_point(point_name)
    command = migration.spawn_command("cutover")
    fail_points.wait_for_pause(point_name)
    if write:
        migration.query_source(write)
    else:
        command.kill()
        command.wait()
    fail_points.resume_thread(point_name)
    output, _ = command.communicate()
    assert command.returncode != 0, output
    return output


def check_cutover(migration: Migration) -> None:
    assert "ready for the application" in migration.run_command("cutover")
    assert migration.query_target(STATE_QUERY) == migration.query_source(STATE_QUERY)
    assert migration.query_target(NEXTVAL) == migration.query_source(NEXTVAL)
    assert migration.query_source(SOURCE_OBJECTS) == []


@pytest.mark.parametrize("step", STEPS_WITH_SLOT)
def test_rerun_applies_write_after_kill(migration: Migration, fail_points: FailPoints, step: str) -> None:
    run_paused_cutover(migration, fail_points, step, write=None)
    migration.query_source(f"{UPDATE}; {NEXTVAL}")
    check_cutover(migration)


@pytest.mark.parametrize("step", STEPS_WITHOUT_SLOT)
def test_rerun_without_slot_requires_equal_databases(migration: Migration, fail_points: FailPoints, step: str) -> None:
    if step == "comparison":
        # Only a rerun has this step.
        run_paused_cutover(migration, fail_points, "slot_drop", write=None)
    run_paused_cutover(migration, fail_points, step, write=None)
    for write, reversal, cause in [
        (
            "INSERT INTO orders (total) VALUES (7)",
            "DELETE FROM orders WHERE total = 7",
            "public.orders: the source has",
        ),
        (CREATE_TABLE, "DROP TABLE refunds", "TABLE public.refunds"),
        ("SELECT lo_create(7)", "SELECT lo_unlink(7)", "large object 7"),
    ]:
        migration.query_source(write)
        with pytest.raises(CommandError, match=cause):
            migration.run_command("cutover")
        migration.query_source(reversal)
    check_cutover(migration)


def test_migration_continues_after_write_during_cutover(migration: Migration, fail_points: FailPoints) -> None:
    for step in STEPS_BEFORE_LAST_CHECK:
        assert "changes during the cutover: 1" in run_paused_cutover(migration, fail_points, step, UPDATE)
    assert "a sequence has advanced" in run_paused_cutover(migration, fail_points, "finalization", NEXTVAL)
    migration.run_command("verify")
    assert "TABLE public.refunds" in run_paused_cutover(migration, fail_points, "finalization", CREATE_TABLE)
    migration.query_source("DROP TABLE refunds")
    migration.run_command("start")
    check_cutover(migration)
