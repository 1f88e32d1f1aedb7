"""A DROP that waits for another node's uncommitted column default must find that default afterwards.

The default depends on a sequence. Without CASCADE the DROP fails, and with CASCADE it removes the default.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from ddl.lock_waits import wait_for_lock_waiter
from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SETUP = """DROP SCHEMA IF EXISTS legacy CASCADE; DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE SCHEMA legacy;
    CREATE SEQUENCE legacy.numbers; CREATE TABLE legacy.orders (number serial, item text)"""
CREATE_ORDERS = "CREATE TABLE orders (number int DEFAULT nextval('legacy.numbers'), item text)"
# Each case has the uncommitted DDL, the DROP, the DROP's SQLSTATE, and the number of the next order.
CASES = {
    "drop_sequence": (CREATE_ORDERS, "DROP SEQUENCE legacy.numbers", "2BP01", 1),
    "drop_owning_table": (
        "CREATE TABLE orders (LIKE legacy.orders INCLUDING ALL)",
        "DROP TABLE legacy.orders",
        "2BP01",
        1,
    ),
    "set_default": (
        "CREATE TABLE orders (number int, item text);"
        "ALTER TABLE orders ALTER number SET DEFAULT nextval('legacy.numbers')",
        "DROP SEQUENCE legacy.numbers",
        "2BP01",
        1,
    ),
    "after_temporary_table": (
        f"CREATE TEMP TABLE notes (); {CREATE_ORDERS}",
        "DROP SEQUENCE legacy.numbers",
        "2BP01",
        1,
    ),
    "drop_cascade": (CREATE_ORDERS, "DROP SCHEMA legacy CASCADE", None, None),
}
with_each_case = pytest.mark.parametrize("case", CASES)


def run_statement(connection: psycopg.Connection, statement: str) -> tuple[str | None, object]:
    """Returns the SQLSTATE of the error, if any, and the first value of the result."""
    try:
        cursor = connection.execute(statement.encode())
    except psycopg.Error as error:
        return error.sqlstate, str(error)
    return None, cursor.fetchall()[0][0] if cursor.description else None


def check_drop(creator_url: str, dropper_url: str, case: str) -> None:
    definition, drop, expected_sqlstate, expected_number = CASES[case]
    with (
        psycopg.connect(creator_url, autocommit=True) as creator,
        psycopg.connect(dropper_url, autocommit=True) as dropper,
        ThreadPoolExecutor(1) as executor,
    ):
        creator.execute(SETUP)
        with creator.transaction():
            creator.execute(definition.encode())
            drop_result = executor.submit(run_statement, dropper, drop)
            wait_for_lock_waiter(drop_result, creator_url, dropper_url)
        drop_sqlstate, _ = drop_result.result()
        insert_result = run_statement(creator, "INSERT INTO orders (item) VALUES ('lamp') RETURNING number")
        assert (drop_sqlstate, insert_result) == (expected_sqlstate, (None, expected_number))


@with_each_case
def test_drop_finds_default_of_other_node(shared_cluster: Cluster, case: str) -> None:
    check_drop(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(1), case)


@with_each_case
def test_stock_postgres_control(case: str) -> None:
    with run_stock_postgres() as url:
        check_drop(url, url, case)
