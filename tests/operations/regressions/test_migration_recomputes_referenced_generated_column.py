"""`waterline migrate` from PostgreSQL 15 stores the source's values of generated columns of built-in functions."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
# Maps a table name to the type and expression of its column `code`. Only the control's result is equal on the target.
GENERATED_COLUMNS = {
    "powers": ("text", "(rate ^ 300)::text"),
    "digests": ("text", "md5(content::text)"),
    "stems": ("text", "to_tsvector('english', body)::text"),
    "controls": ("text", "upper(body)"),
}
INPUT_COLUMNS = "id int PRIMARY KEY, content bytea DEFAULT 'abc', rate numeric DEFAULT 0.95, body text DEFAULT 'added'"
SCHEMA = """
CREATE TABLE {table} ({inputs}, code {generated} UNIQUE);
CREATE TABLE {table}_links (id int PRIMARY KEY, code {type} REFERENCES {table} (code));
CREATE TABLE {table}_generated_links ({inputs}, code {generated} REFERENCES {table} (code))"""
INSERT = """
SET bytea_output = escape;
INSERT INTO {table} VALUES ({id}, '\\x0{id}', 0.9{id}, 'added {id}');
INSERT INTO {table}_links SELECT id, code FROM {table} WHERE id = {id};
INSERT INTO {table}_generated_links SELECT id, content, rate, body FROM {table} WHERE id = {id}"""

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as url:
        yield url


def test_foreign_keys_have_no_orphans(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "linked", tmp_path) as migration:
        for table, (type_name, expression) in GENERATED_COLUMNS.items():
            generated = f"{type_name} GENERATED ALWAYS AS ({expression}) STORED"
            migration.query_source(
                SCHEMA.format(table=table, inputs=INPUT_COLUMNS, type=type_name, generated=generated)
            )
            migration.query_source(INSERT.format(table=table, id=5))
        migration.start_migration()
        for table in GENERATED_COLUMNS:
            migration.query_source(INSERT.format(table=table, id=6))
        migration.run_command("verify")
        migration.run_command("cutover")
        query = """SELECT count(*) FROM {0} JOIN {0}_links USING (code) JOIN {0}_generated_links USING (code)"""
        row_counts = {table: migration.query_target(query.format(table)) for table in GENERATED_COLUMNS}
        assert row_counts == {table: [(2,)] for table in GENERATED_COLUMNS}


def test_only_text_search_values_are_computed(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "unlinked", tmp_path) as migration:
        migration.query_source(f"""
            CREATE DOMAIN lexemes AS tsvector;
            CREATE TABLE items ({INPUT_COLUMNS},
                power numeric GENERATED ALWAYS AS (rate ^ 300) STORED,
                digest text GENERATED ALWAYS AS (md5(content::text)) STORED,
                words lexemes GENERATED ALWAYS AS (to_tsvector('english', body)) STORED,
                search tsquery GENERATED ALWAYS AS (plainto_tsquery('english', body)) STORED);
            SET bytea_output = escape; INSERT INTO items VALUES (1)""")
        migration.start_migration()
        migration.query_source("SET bytea_output = escape; INSERT INTO items VALUES (2)")
        migration.run_command("cutover")
        query = "SELECT id, power::text, digest FROM items ORDER BY id"
        assert migration.query_target(query) == migration.query_source(query)
        query = """SELECT count(*) FROM items
            WHERE words @@ to_tsquery('english', 'added') AND to_tsvector('english', 'added') @@ search"""
        assert migration.query_target(query) == [(2,)]
