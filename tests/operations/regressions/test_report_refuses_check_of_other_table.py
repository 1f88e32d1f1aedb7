"""The report of `waterline migrate` accepts a check that fails only because the scratch database has no rows."""

from pathlib import Path

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

# With one job, the smaller table `members` is copied first.
SCHEMA = """
CREATE TABLE members (id int PRIMARY KEY); INSERT INTO members VALUES (1);
CREATE FUNCTION require_member(member_id int) RETURNS boolean STABLE LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM public.members WHERE id = member_id) THEN
        RAISE {condition} USING MESSAGE = 'the author is not a member';
    END IF;
    RETURN true;
END $$;
CREATE TABLE posts (id int PRIMARY KEY, author_id int CHECK (require_member(author_id)));
INSERT INTO posts SELECT generate_series(1, 1000), 1"""


def check_migration(cluster: Cluster, state_directory: Path, condition: str) -> None:
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(cluster, server_url, condition, state_directory) as migration,
    ):
        migration.query_source(SCHEMA.format(condition=condition))
        migration.start_migration("--jobs=1")
        migration.run_command("cutover")
        assert migration.query_target("SELECT count(*) FROM posts") == [(1000,)]


def test_check_raises_access_error(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "insufficient_privilege")


def test_check_raises_other_error_control(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "check_violation")
