"""After `waterline migrate` from PostgreSQL 15, a search of a generated `tsvector` finds the source's rows."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SEARCH_CLAUSE = "FROM posts WHERE words @@ to_tsquery('english', 'added')"

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as url:
        yield url


def check_search(cluster: Cluster, server_url: str, state_directory: Path, language: str, word: str) -> None:
    with create_migration(cluster, server_url, f"search_{word}", state_directory) as migration:
        migration.query_source(f"""
            CREATE TABLE posts (id int PRIMARY KEY, body text,
                words tsvector GENERATED ALWAYS AS (to_tsvector('{language}', body)) STORED);
            INSERT INTO posts VALUES (1, '{word}')""")
        migration.start_migration()
        migration.run_command("cutover")
        query = f"SELECT id FROM posts WHERE words @@ plainto_tsquery('{language}', '{word}')"
        assert migration.query_source(query) == [(1,)]
        assert migration.query_target(query) == [(1,)]


@pytest.mark.parametrize(("language", "word"), [("english", "added"), ("german", "system")])
def test_word_with_another_stem(
    shared_cluster: Cluster, server_url: str, tmp_path: Path, language: str, word: str
) -> None:
    check_search(shared_cluster, server_url, tmp_path, language, word)


def test_table_also_has_copied_generated_column(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "mixed", tmp_path) as migration:
        migration.query_source("""
            CREATE FUNCTION get_rank(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS $$BEGIN RETURN coalesce(current_setting('blog.rank', true), '0'); END$$;
            CREATE TABLE posts (id int PRIMARY KEY, body text,
                words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED,
                rank int GENERATED ALWAYS AS (get_rank(id)) STORED);
            SET blog.rank = 7; INSERT INTO posts VALUES (1, 'added')""")
        migration.start_migration()
        migration.query_source("SET blog.rank = 8; INSERT INTO posts VALUES (2, 'added')")
        migration.run_command("verify")
        migration.run_command("cutover")
        assert migration.query_target(f"SELECT id, rank {SEARCH_CLAUSE} ORDER BY id") == [(1, 7), (2, 8)]


def migrate_wrapped_stems(migration: Migration) -> None:
    migration.query_source("""
        CREATE FUNCTION get_words(body text) RETURNS tsvector IMMUTABLE RETURN to_tsvector('english', body);
        CREATE TABLE posts (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (get_words(body)) STORED);
        INSERT INTO posts VALUES (1, 'added')""")
    output, _ = migration.spawn_command("start", "--source", migration.source_url).communicate()
    assert "warning: public.posts has a tsvector column" in output
    migration.run_command("cutover")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="wrong answer: From a source before PostgreSQL 18, `waterline migrate` copies a `tsvector` that a user's "
    'function or trigger computed, so a search misses words whose stem has changed, such as "added", until it is '
    "computed again. The report warns of it.",
)
def test_function_of_user_computes_stems(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "wrapped", tmp_path) as migration:
        migrate_wrapped_stems(migration)
        assert migration.query_target(f"SELECT id {SEARCH_CLAUSE}") == [(1,)]


def test_documented_update_recomputes_stems(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "recomputed", tmp_path) as migration:
        migrate_wrapped_stems(migration)
        migration.query_target("UPDATE posts SET body = body")
        assert migration.query_target(f"SELECT id {SEARCH_CLAUSE}") == [(1,)]


def test_word_with_equal_stem_control(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_search(shared_cluster, server_url, tmp_path, "english", "removed")
