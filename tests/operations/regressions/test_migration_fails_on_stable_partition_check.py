"""`waterline migrate` moves a partitioned table whose NOT VALID check calls now()."""

from pathlib import Path

import pytest

from harness import Cluster, CommandError
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = (
    "other: `waterline migrate` refuses a schema whose restore calls a stable built-in function such as `format` "
    "or `to_timestamp` for an owner that is no superuser."
)
SCHEMA = """
CREATE ROLE {name}; GRANT CREATE ON SCHEMA public TO {name}; SET ROLE {name};
CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz) PARTITION BY RANGE (id);
ALTER TABLE events ADD CHECK (created_at <= {limit}) NOT VALID;
CREATE TABLE first_events PARTITION OF events FOR VALUES FROM (0) TO (10);
INSERT INTO events VALUES (1, '2020-01-01')"""


def check_migration(cluster: Cluster, directory: Path, name: str, limit: str, *options: str) -> None:
    """`name` is that of the database and of the unprivileged owner."""
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(cluster, server_url, name, directory) as migration,
    ):
        cluster.query(f"CREATE ROLE {name}")
        migration.query_source(SCHEMA.format(name=name, limit=limit))
        migration.start_migration(*options)
        migration.run_command("cutover")
        assert migration.query_target("SELECT id FROM events") == [(1,)]


def test_check_with_time_functions(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(
        shared_cluster, tmp_path, "stable_check", "now() + interval '1 day' AND created_at > date '2000-01-01'"
    )


def test_other_stable_function_is_refused_in_report(shared_cluster: Cluster, tmp_path: Path) -> None:
    with pytest.raises(CommandError, match=r"refused: .* would call to_timestamp"):
        check_migration(shared_cluster, tmp_path, "parsed_check", "to_timestamp('2100', 'YYYY')", "--check")


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True, raises=CommandError)
def test_check_with_other_stable_function(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "formatted_check", "to_timestamp('2100', 'YYYY')")
