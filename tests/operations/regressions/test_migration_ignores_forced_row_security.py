"""`waterline migrate` keeps the values of a generated column whose function is subject to FORCE ROW LEVEL SECURITY."""

from pathlib import Path

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE ROLE pricer; CREATE SCHEMA shop AUTHORIZATION pricer; SET ROLE pricer;
CREATE TABLE shop.prices (amount int PRIMARY KEY, is_current boolean);
INSERT INTO shop.prices VALUES (10, true), (99, false);
ALTER TABLE shop.prices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY current_prices ON shop.prices USING (is_current);
CREATE FUNCTION shop.get_price(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT max(amount) FROM shop.prices); END';
CREATE TABLE shop.orders (id int PRIMARY KEY, price int GENERATED ALWAYS AS (shop.get_price(id)) STORED)"""


def test_generated_column_obeys_policy(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.query("CREATE ROLE pricer")
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, "priced", tmp_path) as migration,
    ):
        migration.query_source(SCHEMA)
        migration.start_migration()
        # The row follows the copy, so `shop.prices` is complete on the target.
        migration.query_source("SET ROLE pricer; INSERT INTO shop.orders VALUES (1)")
        migration.run_command("cutover")
        assert migration.query_target("TABLE shop.orders") == migration.query_source("TABLE shop.orders") == [(1, 10)]
