"""A change of a row type by a cascade or by inheritance must not deadlock with a writer of a table that indexes it."""

import pytest

from ddl.regressions.test_attribute_change_deadlocks_with_writers import check_no_deadlock
from harness import Cluster
from harness.stock_postgres import run_stock_postgres

# The definition of `account_key`, and a statement that changes the type without naming it.
CASES = {
    "cascade": (
        "CREATE DOMAIN branch AS int; CREATE TYPE account_key AS (number int, branch branch)",
        "DROP DOMAIN branch CASCADE",
    ),
    "inheritance": (
        "CREATE TABLE base_key (); CREATE TABLE account_key (number int) INHERITS (base_key)",
        "ALTER TABLE base_key ADD branch int",
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_change_beside_writer(cluster: Cluster, case_name: str):
    check_no_deadlock(cluster.get_postgres_url(), *CASES[case_name])


@pytest.mark.parametrize("case_name", CASES)
def test_change_beside_writer_control(case_name: str):
    with run_stock_postgres() as url:
        check_no_deadlock(url, *CASES[case_name])
