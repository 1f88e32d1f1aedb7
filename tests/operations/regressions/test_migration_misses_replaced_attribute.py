"""A migration fails if its source drops and adds an attribute of a stored type, which clears it in every value."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import CommandError
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

COMPOSITE_TYPE = "CREATE TYPE contact AS (city text, phone text)"
REPLACE_ATTRIBUTE = "ALTER TYPE contact DROP ATTRIBUTE phone, ADD ATTRIBUTE phone text"
CONTACT = "('Leeds', '555-0100')::contact"
# The type's definition, a value of the column, and the replacement.
CASES = {
    "column": (COMPOSITE_TYPE, CONTACT, REPLACE_ATTRIBUTE),
    "array_domain": (
        f"{COMPOSITE_TYPE}; CREATE DOMAIN list AS contact[]",
        f"ARRAY[{CONTACT}]::list",
        REPLACE_ATTRIBUTE,
    ),
    "partitioned_table": (
        "CREATE TABLE contact (city text, phone text) PARTITION BY LIST (city)",
        CONTACT,
        "ALTER TABLE contact DROP phone, ADD phone text",
    ),
}


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@pytest.mark.parametrize("name", CASES)
def test_cutover_detects_replaced_attribute(shared_cluster, server_url: str, tmp_path: Path, name: str) -> None:
    definition, value, replacement = CASES[name]
    with create_migration(shared_cluster, server_url, f"replaced_{name}", tmp_path) as migration:
        migration.query_source(f"{definition}; CREATE TABLE customers AS SELECT 1 AS id, {value} AS contact")
        migration.query_source("ALTER TABLE customers ADD PRIMARY KEY (id)")
        migration.start_migration("--jobs=1")
        migration.query_source(replacement)
        with pytest.raises(CommandError, match=r"an attribute of public\.contact was replaced"):
            migration.run_command("cutover")


def test_added_and_dropped_attribute_control(shared_cluster, server_url: str, tmp_path: Path) -> None:
    with create_migration(shared_cluster, server_url, "unchanged", tmp_path) as migration:
        migration.query_source(f"{COMPOSITE_TYPE}; CREATE TABLE customers (id int PRIMARY KEY, contact contact)")
        migration.query_source(f"INSERT INTO customers VALUES (1, {CONTACT})")
        migration.start_migration("--jobs=1")
        migration.query_source("ALTER TYPE contact ADD ATTRIBUTE fax text; ALTER TYPE contact DROP ATTRIBUTE fax")
        migration.run_command("cutover")
        assert migration.query_target("SELECT (contact).* FROM customers") == [("Leeds", "555-0100")]
