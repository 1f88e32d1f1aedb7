"""`waterline migrate` keeps the values of a generated column whose writers use the database's `search_path`."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

# The owner cannot log in, so its own settings apply to no session of the source.
SCHEMA = """
CREATE ROLE {owner} NOLOGIN; CREATE SCHEMA archive AUTHORIZATION {owner};
CREATE FUNCTION archive.get_tax_rate() RETURNS numeric IMMUTABLE RETURN 0.05;
CREATE FUNCTION public.get_tax_rate() RETURNS numeric IMMUTABLE RETURN 0.20;
CREATE FUNCTION compute_tax(net numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN net * get_tax_rate(); END';
CREATE TABLE orders (id int PRIMARY KEY, net numeric, tax int GENERATED ALWAYS AS (compute_tax(net)) STORED);
ALTER TABLE orders OWNER TO {owner}; INSERT INTO orders VALUES (1, 100)"""


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@pytest.mark.parametrize(
    ("owner", "search_path"),
    [
        ("other_function", "archive"),
        ("missing_function", "pg_catalog"),
        ("default_path_control", "DEFAULT"),
    ],
)
def test_generated_value_is_kept(
    shared_cluster: Cluster, server_url: str, tmp_path: Path, owner: str, search_path: str
) -> None:
    shared_cluster.query(f"CREATE ROLE {owner}")
    with create_migration(shared_cluster, server_url, owner, tmp_path) as migration:
        migration.query_source(f"{SCHEMA.format(owner=owner)}; ALTER ROLE {owner} SET search_path = {search_path}")
        migration.start_migration()
        migration.run_command("cutover")
        assert migration.query_source("SELECT tax FROM orders") == [(20,)]
        assert migration.query_target("SELECT tax FROM orders") == [(20,)]


def test_check_finds_function_in_database_path(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    owner = "checked_tax"
    shared_cluster.query(f"CREATE ROLE {owner}")
    with create_migration(shared_cluster, server_url, owner, tmp_path) as migration:
        migration.query_source(f"""{SCHEMA.format(owner=owner)}; ALTER ROLE {owner} SET search_path = pg_catalog;
            ALTER TABLE orders ADD CHECK (compute_tax(net) > 0)""")
        migration.start_migration()
        assert migration.query_target("SELECT tax FROM orders") == [(20,)]
