"""`waterline migrate` moves a table of a SQL_ASCII source whose ordinary columns are valid UTF-8."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandError
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SCHEMA = """CREATE TABLE people (id int PRIMARY KEY, name text,
    initial text GENERATED ALWAYS AS (left(name, 1)) STORED);
    INSERT INTO people VALUES (1, 'Émile')"""

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


@pytest.fixture
def migration(shared_cluster: Cluster, tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Migration]:
    with run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as url:
        url, options = f"{url}&client_encoding=UTF8", "TEMPLATE template0 ENCODING SQL_ASCII"
        with create_migration(shared_cluster, url, request.node.name, tmp_path, options) as migration:
            migration.query_source(SCHEMA)
            yield migration


@pytest.mark.xfail(
    strict=True,
    raises=CommandError,
    reason="other: From a SQL_ASCII source, `waterline migrate` fails with 22021 on a stored generated value that is "
    "invalid UTF-8, such as `left(name, 1)`.",
)
def test_first_byte_of_character(migration: Migration) -> None:
    migration.start_migration()
    migration.run_command("cutover")
    assert migration.query_target("TABLE people") == [(1, "Émile", "É")]


def test_column_is_added_after_cutover(migration: Migration) -> None:
    migration.query_source("ALTER TABLE people DROP initial")
    migration.start_migration()
    migration.run_command("cutover")
    migration.query_target("ALTER TABLE people ADD initial text GENERATED ALWAYS AS (left(name, 1)) STORED")
    assert migration.query_target("TABLE people") == [(1, "Émile", "É")]
