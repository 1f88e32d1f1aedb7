"""A cutover that is run again must apply the source's later writes, or fail because of them."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster
from harness.cluster import CommandError
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

INSERT = "INSERT INTO orders VALUES (2)"
CREATE_TABLE = "CREATE TABLE refunds (id int PRIMARY KEY); INSERT INTO refunds VALUES (1)"


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@pytest.fixture
def migration(shared_cluster: Cluster, fail_points, server_url: str, tmp_path: Path, request) -> Iterator[Migration]:
    with create_migration(shared_cluster, server_url, request.node.name, tmp_path) as migration:
        migration.query_source("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        migration.start_migration()
        yield migration


def kill_cutover(migration: Migration, fail_points, point_name: str) -> None:
    fail_points.enable_point(point_name)
    command = migration.spawn_command("cutover")
    fail_points.wait_for_pause(point_name)
    command.kill()
    command.communicate()


def count_missing_rows(migration: Migration, table: str) -> int:
    """Returns 0 if the repeated cutover fails."""
    try:
        migration.run_command("cutover")
    except CommandError:
        return 0
    has_table = migration.query_target(f"SELECT to_regclass('{table}') IS NOT NULL") == [(True,)]
    target_rows = migration.query_target(f"TABLE {table}") if has_table else []
    return len(migration.query_source(f"TABLE {table}")) - len(target_rows)


def test_insert_after_slot_drop(migration: Migration, fail_points) -> None:
    kill_cutover(migration, fail_points, "cutover_after_slot_drop")
    migration.query_source(INSERT)
    assert count_missing_rows(migration, "orders") == 0


def test_new_table_before_slot_drop(migration: Migration, fail_points) -> None:
    kill_cutover(migration, fail_points, "cutover_after_last_check")
    migration.query_source(CREATE_TABLE)
    assert count_missing_rows(migration, "refunds") == 0
