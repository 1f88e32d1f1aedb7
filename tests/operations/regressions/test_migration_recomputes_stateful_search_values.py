"""From PostgreSQL 15, a generated text search value that depends on more than its row keeps the source's value."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SCHEMA = """
CREATE TABLE tags (id int PRIMARY KEY, name text); INSERT INTO tags VALUES (1, 'first');
CREATE TABLE теги (id int PRIMARY KEY, name text); INSERT INTO теги VALUES (1, 'first');
CREATE FUNCTION тег(tag_id int) RETURNS text LANGUAGE sql AS 'SELECT name FROM public.tags WHERE id = tag_id';
CREATE TYPE tag_key AS (id int);
CREATE FUNCTION get_tag_name(key tag_key) RETURNS text LANGUAGE sql AS 'SELECT name FROM public.tags WHERE id = key.id';
CREATE CAST (tag_key AS text) WITH FUNCTION get_tag_name"""
SESSION_SETTINGS = "SET default_text_search_config = 'simple'; SET timezone = 'America/New_York'"
# The result type and the expression of each case.
EXPRESSIONS = {
    "non_ascii_table": ("tsvector", "to_tsvector('simple', (SELECT name FROM public.теги WHERE id = post_id))"),
    "non_ascii_function": ("tsvector", "to_tsvector('simple', public.тег(post_id))"),
    "default_configuration": ("tsvector", "to_tsvector(title)"),
    "rewrite_query": ("tsquery", "ts_rewrite('cats', 'SELECT ''cats''::tsquery, name::tsquery FROM public.tags')"),
    "time_zone": ("tsvector", "to_tsvector('simple', date(to_timestamp(post_id))::text)"),
    "user_cast": ("tsvector", "to_tsvector('simple', ROW(post_id)::public.tag_key::text)"),
    "control": ("tsvector", "to_tsvector('simple', (SELECT name FROM public.tags WHERE id = post_id))"),
}

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


@pytest.fixture(scope="module")
def migration(shared_cluster, tmp_path_factory) -> Iterator[Migration]:
    with (
        run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as server_url,
        create_migration(shared_cluster, server_url, "stateful", tmp_path_factory.mktemp("state")) as migration,
    ):
        migration.query_source(SCHEMA)
        for name, (type_name, expression) in EXPRESSIONS.items():
            migration.query_source(f"""{SESSION_SETTINGS};
                CREATE FUNCTION get_{name}(post_id int, title text) RETURNS {type_name} IMMUTABLE LANGUAGE plpgsql
                    AS $$BEGIN RETURN {expression}; END$$;
                CREATE TABLE posts_{name} (id int PRIMARY KEY, title text,
                    words {type_name} GENERATED ALWAYS AS (get_{name}(id, title)) STORED);
                INSERT INTO posts_{name} VALUES (1, 'cats')""")
        migration.query_source("UPDATE tags SET name = 'second'; UPDATE теги SET name = 'second'")
        migration.start_migration("--jobs=1")
        migration.run_command("verify")
        migration.run_command("cutover")
        yield migration


@pytest.mark.parametrize("name", [name for name in EXPRESSIONS if name != "control"])
def test_stateful_value_is_copied(migration: Migration, name: str) -> None:
    assert migration.query_target(f"TABLE posts_{name}") == migration.query_source(f"TABLE posts_{name}")


def test_stateful_value_is_copied_control(migration: Migration) -> None:
    assert migration.query_target("TABLE posts_control") == migration.query_source("TABLE posts_control")
