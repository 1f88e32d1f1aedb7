"""The cutover from PostgreSQL 15 succeeds although the rows with differing generated values exceed the log's budget."""

from pathlib import Path

import pytest

from harness import CommandError
from harness.migration import create_migration
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SETTINGS = {"log.disk_budget": "32MiB", "settings.retry_timeout_ms": 5000, "settings.fold_interval_ms": 200}
SCHEMA = """
CREATE FUNCTION get_words(title text) RETURNS tsvector IMMUTABLE RETURN to_tsvector('english', title);
CREATE TABLE posts (id serial PRIMARY KEY, title text, body text,
    words tsvector GENERATED ALWAYS AS (get_words(title)) STORED)"""
# Each of the 16 source transactions has 1.8 MB.
TRANSACTION_COUNT = 16
INSERT = """INSERT INTO posts (title, body)
    SELECT '{title}', (SELECT string_agg(md5(concat(part, ' ', row_index)), '') FROM generate_series(1, 55) AS part)
    FROM generate_series(1, 1000) AS row_index"""
COUNT_QUERY = "SELECT count(*) FROM posts"

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


def check_cutover(start_cluster, state_directory: Path, title: str) -> None:
    with (
        run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as server_url,
        create_migration(start_cluster(SETTINGS), server_url, "blog", state_directory) as migration,
    ):
        migration.query_source(SCHEMA)
        migration.start_migration()
        for _ in range(TRANSACTION_COUNT):
            migration.query_source(INSERT.format(title=title))
            wait_until(lambda: migration.query_target(COUNT_QUERY) == migration.query_source(COUNT_QUERY), "the INSERT")
        migration.run_command("cutover")
        assert migration.query_target(COUNT_QUERY) == [(TRANSACTION_COUNT * 1000,)]


@pytest.mark.xfail(
    strict=True,
    raises=CommandError,
    reason="other: From a source before PostgreSQL 18, the cutover copies a table's rows with differing generated "
    "values in one transaction. If that exceeds `log.disk_budget`, the cutover fails and the migration continues.",
)
def test_differing_rows_exceed_budget(start_cluster, tmp_path: Path) -> None:
    check_cutover(start_cluster, tmp_path, "added")
