"""A transaction's snapshot must precede the table lock wait of its first query, and follow that of LOCK TABLE."""

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres

# The statements of the transaction, and their outcome.
CASES = {
    "select": ("REPEATABLE READ; SELECT amount FROM prices", b"10"),
    "later_select": ("SERIALIZABLE; SELECT FROM charges; SELECT amount FROM prices", b"10"),
    "update": ("REPEATABLE READ; UPDATE prices SET amount = 12", b"40001"),
    "lock": ("REPEATABLE READ; LOCK prices; SELECT amount FROM prices", b"11"),
    "weak_lock": ("REPEATABLE READ; LOCK prices IN ACCESS SHARE MODE; SELECT amount FROM prices", b"11"),
}


def run_transaction(url: str, statements: str) -> bytes | None:
    return run_behind_lock(
        url,
        setup_sql="",
        lock_sql="LOCK prices, charges",
        statement=f"BEGIN ISOLATION LEVEL {statements}; COMMIT",
        holder_sql="UPDATE prices SET amount = 11",
    )


@pytest.mark.parametrize("case_name", CASES)
def test_snapshot_position(shared_cluster: Cluster, case_name: str) -> None:
    statements, expected = CASES[case_name]
    assert run_transaction(shared_cluster.get_postgres_url(), statements) == expected


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for statements, expected in CASES.values():
            assert run_transaction(url, statements) == expected
