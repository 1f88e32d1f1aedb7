"""`waterline migrate` moves a table whose owner may not execute its check's function, or refuses it in the report."""

import re
from pathlib import Path

import pytest

from harness import Cluster, CommandError
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE ROLE {name}_owner; CREATE ROLE {name}_writer;
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
CREATE FUNCTION is_valid_id(int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END';
GRANT EXECUTE ON FUNCTION is_valid_id TO {grantees};
CREATE TABLE orders (id int PRIMARY KEY CHECK (is_valid_id(id)));
ALTER TABLE orders OWNER TO {name}_owner; GRANT INSERT ON orders TO {name}_writer;
SET ROLE {name}_writer; INSERT INTO orders VALUES (1)"""


def check_migration(cluster: Cluster, directory: Path, name: str, grantees: str) -> None:
    """`name` is that of the database, and the prefix of the roles."""
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(cluster, server_url, name, directory) as migration,
    ):
        cluster.query(f"CREATE ROLE {name}_owner; CREATE ROLE {name}_writer")
        migration.query_source(SCHEMA.format(name=name, grantees=grantees))
        try:
            migration.start_migration("--check")
        except CommandError as error:
            assert "is_valid_id" in str(error)
            return
        migration.start_migration()
        migration.run_command("cutover")
        assert migration.query_target("TABLE orders") == [(1,)]


def test_only_writer_may_execute(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "shop", "shop_writer")


def test_owner_may_execute_control(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_migration(shared_cluster, tmp_path, "store", "store_writer, store_owner")


def test_report_names_functions_of_domains_and_indexes(shared_cluster: Cluster, tmp_path: Path) -> None:
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, "market", tmp_path) as migration,
    ):
        shared_cluster.query("CREATE ROLE market_owner")
        migration.query_source(
            "CREATE ROLE market_owner; ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC"
        )
        for name in "get_default", "get_domain_value", "get_generated_value", "get_key":
            migration.query_source(f"CREATE FUNCTION {name}(int) RETURNS int IMMUTABLE RETURN $1")
        migration.query_source(
            """CREATE DOMAIN amount AS int CHECK (get_domain_value(VALUE) > 0);
            CREATE TABLE orders (id int PRIMARY KEY DEFAULT get_default(1), amounts amount[],
                total int GENERATED ALWAYS AS (get_generated_value(id)) STORED);
            CREATE INDEX ON orders (get_key(id)); ALTER TABLE orders OWNER TO market_owner"""
        )
        with pytest.raises(CommandError) as error:
            migration.start_migration("--check")
        names = re.findall(r"GRANT EXECUTE ON FUNCTION public\.(\w+)\(integer\) TO market_owner", str(error.value))
        # The target stores the source's values of a generated column, and so does not call its function.
        assert set(names) == {"get_domain_value", "get_key"}
