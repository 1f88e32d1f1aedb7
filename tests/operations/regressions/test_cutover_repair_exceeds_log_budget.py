"""The cutover from PostgreSQL 15 succeeds although the rows with differing generated values exceed the log's budget."""

from pathlib import Path

import pytest

from harness.migration import create_migration
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SETTINGS = {"log.disk_budget": "32MiB", "settings.fold_interval_ms": 200}
# The stems differ between the versions, and the target stores the source's because their type is `text`.
SCHEMA = """
CREATE FUNCTION get_words(title text) RETURNS text IMMUTABLE RETURN to_tsvector('english', title)::text;
CREATE TABLE posts (id serial PRIMARY KEY, title text, body text,
    words text GENERATED ALWAYS AS (get_words(title)) STORED)"""
# Each row's value in the target is the source's value of the next row.
UNIQUE_SCHEMA = """
CREATE FUNCTION get_rank(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS $$BEGIN RETURN id + coalesce(current_setting('blog.shift', true), '1')::int; END$$;
CREATE TABLE posts (id serial PRIMARY KEY, title text, body text,
    rank int GENERATED ALWAYS AS (get_rank(id)) STORED UNIQUE)"""
# Each of the 16 source transactions has 1.8 MB.
TRANSACTION_COUNT = 16
INSERT = """INSERT INTO posts (title, body)
    SELECT '{title}', (SELECT string_agg(md5(concat(part, ' ', row_index)), '') FROM generate_series(1, 55) AS part)
    FROM generate_series(1, 1000) AS row_index"""
COUNT_QUERY = "SELECT count(*) FROM posts"
CHECKSUM_QUERY = "SELECT sum(hashtext(posts::text)) FROM posts"

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


def check_cutover(start_cluster, state_directory: Path, schema: str, transaction_count: int) -> None:
    with (
        run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as server_url,
        create_migration(start_cluster(SETTINGS), server_url, "blog", state_directory) as migration,
    ):
        migration.query_source(schema)
        migration.start_migration()
        for _ in range(transaction_count):
            migration.query_source(f"SET blog.shift = 0; {INSERT.format(title='added')}")
            wait_until(lambda: migration.query_target(COUNT_QUERY) == migration.query_source(COUNT_QUERY), "the INSERT")
        assert migration.query_target(CHECKSUM_QUERY) != migration.query_source(CHECKSUM_QUERY)
        migration.run_command("cutover")
        assert migration.query_target(COUNT_QUERY) == [(transaction_count * 1000,)]
        assert migration.query_target(CHECKSUM_QUERY) == migration.query_source(CHECKSUM_QUERY)


def test_differing_rows_exceed_budget(start_cluster, tmp_path: Path) -> None:
    check_cutover(start_cluster, tmp_path, SCHEMA, TRANSACTION_COUNT)


def test_unique_value_moves_between_transactions(start_cluster, tmp_path: Path) -> None:
    check_cutover(start_cluster, tmp_path, UNIQUE_SCHEMA, transaction_count=3)
