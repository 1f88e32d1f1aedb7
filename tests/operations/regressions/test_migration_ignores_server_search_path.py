"""`waterline migrate` evaluates expressions under the `search_path` of the source's server, and warns of it."""

import subprocess
from pathlib import Path

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE SCHEMA shop;
CREATE FUNCTION shop.get_tax_rate() RETURNS numeric IMMUTABLE RETURN 0.20;
CREATE FUNCTION public.get_tax_rate() RETURNS numeric IMMUTABLE RETURN 0.05;
CREATE FUNCTION shop.compute_tax(net numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN net * get_tax_rate(); END';
CREATE TABLE shop.orders (id int PRIMARY KEY, net numeric, tax int GENERATED ALWAYS AS (shop.compute_tax(net)) STORED);
INSERT INTO shop.orders VALUES (1, 100)"""


def check_migration(cluster: Cluster, directory: Path, name: str, is_server_setting: bool) -> None:
    settings = ["search_path=shop,public"] if is_server_setting else []
    with (
        run_stock_postgres("wal_level=logical", *settings) as server_url,
        create_migration(cluster, server_url, name, directory) as migration,
    ):
        if not is_server_setting:
            migration.query_source(f"ALTER DATABASE {name} SET search_path = shop, public")
        migration.query_source(SCHEMA)
        command = migration.format_command("start", "--source", migration.source_url)
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert result.returncode == 0, result.stderr
        migration.run_command("cutover")
        assert migration.query_source("SELECT tax FROM shop.orders") == [(20,)]
        assert migration.query_target("SELECT tax FROM shop.orders") == [(20,)], result.stderr
        if is_server_setting:
            assert "search_path" in result.stderr
        else:
            assert migration.query_target("SHOW search_path") == [("shop, public",)]


def test_server_search_path(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "server_path", is_server_setting=True)


def test_database_search_path_control(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "database_path", is_server_setting=False)


def test_owner_search_path(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.query("CREATE ROLE shopkeeper")
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, "owner_path", tmp_path) as migration,
    ):
        migration.query_source(f"""
            CREATE ROLE shopkeeper; ALTER ROLE shopkeeper SET search_path = shop, public;
            SET search_path = shop, public; {SCHEMA};
            ALTER SCHEMA shop OWNER TO shopkeeper; ALTER TABLE orders OWNER TO shopkeeper""")
        migration.start_migration()
        migration.run_command("cutover")
        assert migration.query_target("SELECT tax FROM shop.orders") == [(20,)]
