"""`waterline migrate` cuts over from PostgreSQL 15 although a built-in function's result differs in PostgreSQL 18."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandError
from harness.fail_points import FailPoints
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SCHEMA = """CREATE TABLE posts (id int PRIMARY KEY, body text, view_count int DEFAULT 0,
    words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED)"""
# The scale of `balance` differs between the versions.
LOAN_SCHEMA = """
CREATE FUNCTION compound(rate numeric, years numeric) RETURNS numeric IMMUTABLE RETURN (1 + rate) ^ years;
CREATE TABLE loans (id int PRIMARY KEY, rate numeric DEFAULT 9.5, years numeric DEFAULT 3, fee money,
    opened_at timestamptz, balance numeric GENERATED ALWAYS AS (compound(rate, years)) STORED,
    months numeric GENERATED ALWAYS AS (years * 12) STORED)"""

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as url:
        yield url


def check_cutover(cluster: Cluster, server_url: str, state_directory: Path, verb: str) -> None:
    with create_migration(cluster, server_url, f"blog_{verb}", state_directory) as migration:
        migration.query_source(f"{SCHEMA}; INSERT INTO posts VALUES (1, 'We {verb} a feature')")
        migration.start_migration()
        migration.query_source("UPDATE posts SET view_count = 1")
        migration.run_command("verify")
        migration.run_command("cutover")
        assert migration.query_target("SELECT id, view_count FROM posts") == [(1, 1)]


def test_word_with_another_stem(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_cutover(shared_cluster, server_url, tmp_path, "added")


def test_word_with_equal_stem_control(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_cutover(shared_cluster, server_url, tmp_path, "removed")


def test_many_rows_with_locale_dependent_text(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "loans", tmp_path) as migration:
        migration.query_source(f"""
            ALTER DATABASE loans SET timezone = 'Asia/Tokyo'; ALTER DATABASE loans SET datestyle = 'SQL, DMY';
            {LOAN_SCHEMA};
            CREATE INDEX ON loans (balance); CREATE INDEX ON loans ((id + balance));
            CREATE TABLE payments (loan_id int PRIMARY KEY REFERENCES loans ON DELETE CASCADE);
            CREATE TABLE drafts (LIKE loans INCLUDING GENERATED); ALTER TABLE drafts REPLICA IDENTITY FULL""")
        migration.start_migration()
        migration.query_source("""
            INSERT INTO loans SELECT id, 9.5, 3, 1.25, now() FROM generate_series(1, 2000) AS id;
            INSERT INTO payments SELECT id FROM loans;
            INSERT INTO drafts SELECT id % 3, rate, years, fee, NULL FROM loans""")
        migration.run_command("verify")
        balance_query = "SELECT DISTINCT balance::text FROM loans"
        assert migration.query_target(balance_query) != migration.query_source(balance_query)
        migration.run_command("cutover")
        for table in ("loans", "payments", "drafts"):
            query = f"SELECT {table}::text FROM {table} ORDER BY 1"
            assert migration.query_target(query) == migration.query_source(query)
        query = """SELECT bool_and(waterline.verify_index(indexrelid)) FROM pg_index
            WHERE indrelid = 'loans'::regclass AND NOT indisprimary"""
        assert migration.query_target(query) == [(True,)]


def test_other_difference_fails_cutover(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "diverged", tmp_path) as migration:
        migration.query_source(f"{LOAN_SCHEMA}; INSERT INTO loans VALUES (1)")
        migration.start_migration()
        migration.query_target("UPDATE loans SET years = 7")
        with pytest.raises(CommandError, match="tables differ"):
            migration.run_command("verify")
        with pytest.raises(CommandError, match="columns that are not generated differ too"):
            migration.run_command("cutover")
        assert migration.query_target("SELECT years FROM loans") == [(7,)]


def test_write_during_cutover_is_applied_once(
    shared_cluster: Cluster, fail_points: FailPoints, server_url: str, tmp_path: Path
) -> None:
    with create_migration(shared_cluster, server_url, "written", tmp_path) as migration:
        migration.query_source(f"{LOAN_SCHEMA}; ALTER TABLE loans DROP CONSTRAINT loans_pkey, REPLICA IDENTITY FULL")
        migration.start_migration()
        migration.query_source("INSERT INTO loans VALUES (1)")
        fail_points.enable_point("cutover_after_bucket_comparison")
        command = migration.spawn_command("cutover")
        fail_points.wait_for_pause("cutover_after_bucket_comparison")
        migration.query_source("INSERT INTO loans VALUES (1)")
        fail_points.resume_thread("cutover_after_bucket_comparison")
        assert "changes during the cutover: 1" in command.communicate()[0]
        migration.run_command("cutover")
        query = "SELECT loans::text FROM loans"
        assert migration.query_target(query) == migration.query_source(query)
