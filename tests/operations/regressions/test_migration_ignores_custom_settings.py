"""`waterline migrate` keeps the values of a generated column whose function reads a custom setting."""

from pathlib import Path

from harness import Cluster
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE FUNCTION compute_tax(net int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS $$BEGIN RETURN net * {percent}::int / 100; END$$;
CREATE TABLE orders (id int PRIMARY KEY, net int, tax int GENERATED ALWAYS AS (compute_tax({argument})) STORED);
INSERT INTO orders VALUES (1, 100)"""


def check_tax(migration: Migration, percent: str, argument: str) -> None:
    migration.query_source(SCHEMA.format(percent=percent, argument=argument))
    migration.start_migration()
    migration.run_command("cutover")
    assert migration.query_target("TABLE orders") == migration.query_source("TABLE orders") == [(1, 100, 20)]


def test_setting_of_server(shared_cluster: Cluster, tmp_path: Path) -> None:
    with (
        run_stock_postgres("wal_level=logical", "shop.tax_percent=20") as server_url,
        create_migration(shared_cluster, server_url, "server_tax", tmp_path) as migration,
    ):
        check_tax(migration, "coalesce(current_setting('shop.tax_percent', true), '5')", argument="net")


def test_setting_of_database(shared_cluster: Cluster, tmp_path: Path) -> None:
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, "database_tax", tmp_path) as migration,
    ):
        migration.query_source("ALTER DATABASE database_tax SET shop.tax_percent = 20")
        check_tax(migration, "current_setting('shop.tax_percent')", argument="100")


def test_index_reads_setting_of_database(shared_cluster: Cluster, tmp_path: Path) -> None:
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, "indexed_tax", tmp_path) as migration,
    ):
        migration.query_source("ALTER DATABASE indexed_tax SET shop.tax_percent = 20")
        schema = SCHEMA.format(percent="current_setting('shop.tax_percent')", argument="net")
        migration.query_source(f"{schema}; CREATE INDEX ON orders ((compute_tax(net) + compute_tax(100)))")
        migration.start_migration()
        migration.run_command("verify")
        migration.run_command("cutover")
