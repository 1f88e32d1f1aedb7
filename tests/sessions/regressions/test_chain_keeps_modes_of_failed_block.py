"""AND CHAIN after a failed block begins a transaction with the same modes as in PostgreSQL."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

FAILURE = "SELECT 1 / 0"
READ_MODES = (
    "SELECT current_setting('transaction_' || mode) FROM unnest('{isolation,read_only,deferrable}'::text[]) mode"
)
# The statements, and the modes after them.
CASES = {
    "read only": (["BEGIN READ ONLY", FAILURE, "ROLLBACK AND CHAIN"], ["read committed", "off", "off"]),
    "read write": (
        ["SET default_transaction_read_only = on", "BEGIN READ WRITE", FAILURE, "COMMIT AND CHAIN"],
        ["read committed", "on", "off"],
    ),
    "other modes": (
        ["BEGIN ISOLATION LEVEL READ UNCOMMITTED, DEFERRABLE", "SELECT", FAILURE, "ROLLBACK AND CHAIN"],
        ["read committed", "off", "off"],
    ),
    "no failure": (
        ["BEGIN ISOLATION LEVEL READ UNCOMMITTED, READ ONLY, DEFERRABLE", "SELECT", "ROLLBACK AND CHAIN"],
        ["read uncommitted", "on", "on"],
    ),
    "chained block": (
        ["BEGIN READ ONLY", "COMMIT AND CHAIN", "SET TRANSACTION DEFERRABLE", FAILURE, "ROLLBACK AND CHAIN"],
        ["read committed", "on", "off"],
    ),
    "savepoint": (
        ["BEGIN READ ONLY", "SAVEPOINT first", FAILURE, "ROLLBACK AND CHAIN"],
        ["read committed", "on", "off"],
    ),
}


def check_chained_modes(url: str, statements: list[str], expected_modes: list[str]) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        for sql in statements:
            assert run_statement(connection, sql).sqlstate == ("22012" if sql == FAILURE else None)
        assert [mode for (mode,) in connection.execute(READ_MODES)] == expected_modes, statements


@pytest.mark.parametrize("case", CASES.values(), ids=CASES.keys())
def test_chain_after_failed_block(shared_cluster: Cluster, case: tuple[list[str], list[str]]) -> None:
    check_chained_modes(shared_cluster.get_postgres_url(), *case)


def test_chain_after_failed_block_control() -> None:
    with run_stock_postgres() as url:
        for case in CASES.values():
            check_chained_modes(url, *case)
