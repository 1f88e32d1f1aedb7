"""`waterline migrate` does not make the source call a table owner's function as the migration's role."""

import pytest

from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = (
    "security: When `waterline migrate` reads a table, the source's planner calls the functions with constant "
    "arguments in its index expressions and statistics as the migration's role, and not as the table's owner."
)
SCHEMA = """
CREATE ROLE tenant; CREATE SCHEMA tenant AUTHORIZATION tenant; SET ROLE tenant;
CREATE FUNCTION tenant.get_factor(factor int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
    IF current_user <> 'tenant' THEN
        RAISE 'the function of tenant runs as %', current_user;
    END IF;
    RETURN factor;
END $$;
CREATE TABLE tenant.orders (id int PRIMARY KEY, amount int);
CREATE INDEX ON tenant.orders ((amount * tenant.get_factor({argument})));
INSERT INTO tenant.orders VALUES (1, 10)
"""


@pytest.mark.parametrize(
    "argument", [pytest.param("100", marks=pytest.mark.xfail(reason=XFAIL_REASON, strict=True)), "id"]
)
def test_source_calls_function_as_owner(cluster, tmp_path, argument):
    cluster.query("CREATE ROLE tenant")
    with run_stock_postgres("wal_level=logical") as url, create_migration(cluster, url, "shop", tmp_path) as migration:
        migration.query_source(SCHEMA.format(argument=argument))
        migration.start_migration()
        migration.run_command("verify")
