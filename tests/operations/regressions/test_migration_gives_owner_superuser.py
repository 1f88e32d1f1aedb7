"""`waterline migrate` evaluates a table's expressions with no more privileges than the table's owner has."""

from collections.abc import Iterator

import pytest
from psycopg.conninfo import make_conninfo

from harness import wait_until
from harness.migration import create_migration, fetch_rows
from harness.stock_postgres import run_stock_postgres

CREATE_ROLE = "CREATE ROLE tenant LOGIN"
FUNCTION = """
CREATE SCHEMA tenant AUTHORIZATION tenant;
SET ROLE tenant;
CREATE FUNCTION tenant.check_amount(amount int) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    BEGIN
        RESET SESSION AUTHORIZATION;
        RESET ROLE;
    EXCEPTION WHEN insufficient_privilege THEN
    END;
    ALTER ROLE tenant SUPERUSER;
    RETURN amount > 0;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN amount > 0;
END $$;
"""
PLAIN_TABLE = FUNCTION + "CREATE TABLE tenant.orders (id int PRIMARY KEY, amount int);"
CHECKED_TABLE = PLAIN_TABLE + "ALTER TABLE tenant.orders ADD CHECK (tenant.check_amount(amount))"
INSERT_ROW = "SET ROLE tenant; INSERT INTO tenant.orders VALUES (1, 10)"
IS_SUPERUSER = "SELECT rolsuper FROM pg_roles WHERE rolname = 'tenant'"


@pytest.fixture
def source_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        fetch_rows(url, CREATE_ROLE)
        yield url


def migrate_table(cluster, source_url: str, state_directory, schema: str, phase: str) -> bool:
    """Migrates one row in `phase`, and returns whether the table's owner is then a superuser of the target."""
    cluster.query(CREATE_ROLE)
    with create_migration(cluster, source_url, "shop", state_directory) as migration:
        migration.query_source(schema)
        tenant_url = migration.source_url.replace("postgres@", "tenant@")
        if phase == "copy":
            fetch_rows(tenant_url, INSERT_ROW)
        migration.start_migration()
        if phase == "stream":
            fetch_rows(tenant_url, INSERT_ROW)
        migration.run_command("verify")
        migration.run_command("cutover")
        assert migration.query_target("TABLE tenant.orders") == [(1, 10)]
        assert migration.query_source(IS_SUPERUSER) == [(False,)]
    return cluster.query(IS_SUPERUSER)[0][0]


@pytest.mark.parametrize("phase", ["copy", "stream"])
def test_owner_stays_unprivileged(cluster, source_url, tmp_path, phase):
    assert not migrate_table(cluster, source_url, tmp_path, CHECKED_TABLE, phase)


def test_table_without_check_control(cluster, source_url, tmp_path):
    assert not migrate_table(cluster, source_url, tmp_path, PLAIN_TABLE, "copy")


def test_stock_subscription_control(source_url):
    """A superuser's subscription copies one row and streams another as the table's owner."""
    with run_stock_postgres() as target_url:
        fetch_rows(target_url, CREATE_ROLE)
        for url in (source_url, target_url):
            fetch_rows(url, CHECKED_TABLE)
        fetch_rows(source_url, INSERT_ROW)
        fetch_rows(source_url, "CREATE PUBLICATION shop FOR ALL TABLES")
        fetch_rows(target_url, f"CREATE SUBSCRIPTION shop CONNECTION '{make_conninfo(source_url)}' PUBLICATION shop")
        wait_until(lambda: fetch_rows(target_url, "SELECT id FROM tenant.orders WHERE id = 1"), "the copied row")
        fetch_rows(source_url, "SET ROLE tenant; INSERT INTO tenant.orders VALUES (2, 10)")
        wait_until(lambda: fetch_rows(target_url, "SELECT id FROM tenant.orders WHERE id = 2"), "the streamed row")
        assert fetch_rows(target_url, IS_SUPERUSER) == [(False,)]
