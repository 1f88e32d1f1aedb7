"""After `waterline migrate` from PostgreSQL 15, a search of a generated `tsvector` finds the source's rows."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster
from harness.cluster import run_process
from harness.migration import create_migration, fetch_rows
from harness.paths import POSTGRES_BIN_DIRECTORY
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SEARCH_CLAUSE = "FROM posts WHERE words @@ to_tsquery('english', 'added')"
ROW_FUNCTIONS = """
CREATE EXTENSION unaccent;
CREATE FUNCTION get_words(body text) RETURNS tsvector IMMUTABLE RETURN to_tsvector('english', body);
CREATE FUNCTION strip_accents(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT public.unaccent($1)$$;
CREATE FUNCTION get_nested_words(parts text[]) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
    -- The user's tags need no current_setting().
    parts := array_remove(parts, 'user');
    parts := ARRAY(SELECT lower(part) FROM unnest(parts) AS part);
    RETURN public.get_words(public.strip_accents(coalesce(array_to_string(parts, ' '), '')));
END $$"""
STATE_FUNCTIONS = """
CREATE TABLE tags (id int PRIMARY KEY, name text);
CREATE FUNCTION "Get tag"(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT name FROM public.tags WHERE id = $1); END';
CREATE OPERATOR @@@ (FUNCTION = "Get tag", RIGHTARG = int);
CREATE FUNCTION call_function(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public."Get tag"($1); END';
CREATE FUNCTION call_operator(int) RETURNS text IMMUTABLE RETURN @@@ $1;
CREATE FUNCTION get_setting(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
    AS $$BEGIN RETURN current_setting('blog.tag', true); END$$"""
STATE_EXPRESSIONS = ['"Get tag"(id)', "@@@ id", "call_function(id)", "call_operator(id)", "get_setting(id)"]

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


def test_function_of_user_computes_stems(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "wrapped", tmp_path) as migration:
        migration.query_source(f"""{ROW_FUNCTIONS};
            CREATE TABLE posts (id int PRIMARY KEY, body text,
                words tsvector GENERATED ALWAYS AS (get_words(body)) STORED,
                nested_words tsvector GENERATED ALWAYS AS (get_nested_words(ARRAY[body])) STORED);
            INSERT INTO posts VALUES (1, 'added')""")
        output, _ = migration.spawn_command("start", "--source", migration.source_url).communicate()
        assert "tsvector" not in output
        migration.query_source("INSERT INTO posts VALUES (2, 'added')")
        migration.run_command("verify")
        migration.run_command("cutover")
        assert migration.query_target(f"SELECT id {SEARCH_CLAUSE} AND nested_words = words ORDER BY id") == [(1,), (2,)]


def test_value_that_depends_on_more_than_its_row_is_copied(
    shared_cluster: Cluster, server_url: str, tmp_path: Path
) -> None:
    with create_migration(shared_cluster, server_url, "dependent", tmp_path) as migration:
        columns = ", ".join(
            f"words_{index} tsvector GENERATED ALWAYS AS (to_tsvector('english', {expression})) STORED"
            for index, expression in enumerate(STATE_EXPRESSIONS)
        )
        migration.query_source(f"""{STATE_FUNCTIONS};
            CREATE TABLE posts (id int PRIMARY KEY, {columns});
            INSERT INTO tags VALUES (1, 'first'); SET blog.tag = 'first'; INSERT INTO posts VALUES (1);
            UPDATE tags SET name = 'second'""")
        output, _ = migration.spawn_command("start", "--source", migration.source_url).communicate()
        assert "warning: public.posts has a tsvector column" in output
        migration.run_command("cutover")
        assert migration.query_target("TABLE posts") == [(1, *["'first':1"] * len(STATE_EXPRESSIONS))]


def test_trigger_value_equals_that_of_pg_dump(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    """A value that a trigger has stored is plain data. The documented UPDATE computes it again."""
    with (
        run_stock_postgres(bin_directory=POSTGRES_BIN_DIRECTORY) as restored_url,
        create_migration(shared_cluster, server_url, "triggered", tmp_path) as migration,
    ):
        migration.query_source("""
            CREATE TABLE posts (id int PRIMARY KEY, body text, words tsvector);
            CREATE TRIGGER set_words BEFORE INSERT OR UPDATE ON posts
                FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', body);
            INSERT INTO posts VALUES (1, 'added')""")
        dump_path = tmp_path / "posts.dump"
        run_process(POSTGRES_BIN_DIRECTORY / "pg_dump", "-Fc", f"--file={dump_path}", migration.source_url)
        run_process(POSTGRES_BIN_DIRECTORY / "pg_restore", f"--dbname={restored_url}", dump_path)
        output, _ = migration.spawn_command("start", "--source", migration.source_url).communicate()
        assert "warning: public.posts has a tsvector column" in output
        migration.run_command("cutover")
        query = "SELECT words FROM posts"
        assert migration.query_target(query) == fetch_rows(restored_url, query) == [("'ad':1",)]
        migration.query_target("UPDATE posts SET body = body")
        assert migration.query_target(f"SELECT id {SEARCH_CLAUSE}") == [(1,)]


def test_word_with_equal_stem_control(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_search(shared_cluster, server_url, tmp_path, "english", "removed")
