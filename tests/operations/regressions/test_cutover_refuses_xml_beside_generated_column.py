"""The cutover from PostgreSQL 15 accepts an `xml` value in a table with a generated column of built-in operators."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SCHEMA = """CREATE TABLE invoices (id int PRIMARY KEY, document xml, price numeric,
    total numeric GENERATED ALWAYS AS (price * 2) STORED)"""
DECLARATION = '<?xml version="1.0" encoding="UTF-8"?>'

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as url:
        yield url


def check_cutover(cluster: Cluster, server_url: str, state_directory: Path, newline_count: int) -> None:
    """`newline_count` newlines separate the XML declaration from the root element."""
    with create_migration(cluster, server_url, f"billing_{newline_count}", state_directory) as migration:
        document = DECLARATION + "\n" * newline_count + "<invoice/>"
        migration.query_source(f"{SCHEMA}; INSERT INTO invoices VALUES (1, '{document}', 5)")
        migration.start_migration()
        migration.run_command("verify")
        migration.run_command("cutover")
        query = "SELECT id, total, xpath_exists('/invoice', document) FROM invoices"
        assert migration.query_target(query) == [(1, 10, True)]


def test_blank_line_after_declaration(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_cutover(shared_cluster, server_url, tmp_path, newline_count=2)


def test_single_newline_control(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_cutover(shared_cluster, server_url, tmp_path, newline_count=1)
