"""ALTER TABLE must refuse what PostgreSQL refuses because of a temporary table, also one of another node."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SETUP = """DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE orders (id int, amount int);
    CREATE TABLE all_orders (id int, amount int) PARTITION BY RANGE (id)"""
# Each case has the temporary table, the statement, and the SQLSTATEs that refuse it.
SAVE_ROW = "CREATE TEMPORARY TABLE saved (old_row orders)"
CASES = {
    "serial_column": (SAVE_ROW, "ALTER TABLE orders ADD number serial", {"0A000"}),
    "unlogged": (SAVE_ROW, "ALTER TABLE orders SET UNLOGGED", {"0A000"}),
    "column_without_value": (SAVE_ROW, "ALTER TABLE orders ADD tax int, ADD fee int DEFAULT NULL", {None}),
    "row_type": (
        "CREATE TEMPORARY TABLE saved (old_row orders); INSERT INTO saved VALUES (ROW(1, 100))",
        "ALTER TABLE orders ADD tax int NOT NULL DEFAULT 5",
        {"0A000", "55006"},
    ),
    "inheritance_parent": (
        "CREATE TEMPORARY TABLE drafts () INHERITS (orders)",
        "ALTER TABLE all_orders ATTACH PARTITION orders DEFAULT",
        {"42809", "0A000", "55006"},
    ),
}
with_each_case = pytest.mark.parametrize("case", CASES)


def check_refusal(owner_url: str, ddl_url: str, case: str) -> None:
    definition, statement, expected_sqlstates = CASES[case]
    with psycopg.connect(owner_url, autocommit=True) as owner, psycopg.connect(ddl_url, autocommit=True) as ddl:
        ddl.execute(SETUP)
        owner.execute(definition.encode())
        sqlstate = None
        try:
            ddl.execute(statement.encode())
        except psycopg.Error as error:
            sqlstate = error.sqlstate
        owner.execute("DISCARD TEMP")
        assert sqlstate in expected_sqlstates


@with_each_case
def test_temporary_table_of_other_node_refuses_change(shared_cluster: Cluster, case: str) -> None:
    check_refusal(shared_cluster.get_postgres_url(1), shared_cluster.get_postgres_url(0), case)


@with_each_case
def test_stock_postgres_control(case: str) -> None:
    with run_stock_postgres() as url:
        check_refusal(url, url, case)
