"""`waterline migrate` from PostgreSQL 15 preserves the stored text of `xml` values."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

OLDER_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
DOCUMENT = '<?xml version="1.0" encoding="UTF-8"?>\n<invoice/>'
GENERATED_DEFINITION = "xml GENERATED ALWAYS AS (xmlparse(DOCUMENT body)) STORED"
REASON = (
    "wrong answer: `waterline migrate` drops a default declaration from `xml` values, which shows in their cast to"
    " `text`. `verify` does not notice it."
)

pytestmark = pytest.mark.skipif(
    not (OLDER_BIN_DIRECTORY / "postgres").exists(), reason=f"{OLDER_BIN_DIRECTORY} has no server"
)


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical", bin_directory=OLDER_BIN_DIRECTORY) as url:
        yield url


def check_stored_text(
    cluster: Cluster, server_url: str, state_directory: Path, database: str, column_definition: str, body: str
) -> None:
    with create_migration(cluster, server_url, database, state_directory) as migration:
        migration.query_source(f"""CREATE TABLE invoices (id int PRIMARY KEY, body text, document {column_definition});
            INSERT INTO invoices VALUES (1, '{body}')""")
        migration.start_migration()
        migration.run_command("verify")
        migration.run_command("cutover")
        query = "SELECT document::text FROM invoices"
        assert migration.query_source(query) == [(body,)]
        assert migration.query_target(query) == [(body,)]


@pytest.mark.xfail(reason=REASON, raises=AssertionError, strict=True)
def test_generated_column(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_stored_text(shared_cluster, server_url, tmp_path, "generated_xml", GENERATED_DEFINITION, DOCUMENT)


@pytest.mark.xfail(reason=REASON, raises=AssertionError, strict=True)
def test_ordinary_column(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    definition = f"xml DEFAULT '{DOCUMENT}'::text::xml"
    check_stored_text(shared_cluster, server_url, tmp_path, "ordinary_xml", definition, DOCUMENT)


def test_no_declaration_control(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_stored_text(shared_cluster, server_url, tmp_path, "undeclared_xml", GENERATED_DEFINITION, "<invoice/>")
