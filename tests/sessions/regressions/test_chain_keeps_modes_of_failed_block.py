"""AND CHAIN after a failed block begins a transaction with the same modes as in PostgreSQL."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = (
    "other: AND CHAIN after a failed block keeps the READ ONLY or READ WRITE of its BEGIN, where PostgreSQL 18 "
    "returns to the session's default. So a write gets 25006 in only one of them."
)
# The session's `default_transaction_read_only`, the statement that begins the block, and the one that ends it.
CASES = [("off", "BEGIN READ ONLY", "ROLLBACK AND CHAIN"), ("on", "BEGIN READ WRITE", "COMMIT AND CHAIN")]


def check_chained_mode(url: str, default_mode: str, begin_sql: str, end_sql: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        statements = [f"SET default_transaction_read_only = {default_mode}", begin_sql, "SELECT 1 / 0", end_sql]
        assert [run_statement(connection, sql).sqlstate for sql in statements] == [None, None, "22012", None]
        assert connection.execute("SHOW transaction_read_only").fetchall() == [(default_mode,)]


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
@pytest.mark.parametrize("case", CASES, ids=["read only", "read write"])
def test_chain_after_failed_block(shared_cluster: Cluster, case: tuple[str, str, str]) -> None:
    check_chained_mode(shared_cluster.get_postgres_url(), *case)


def test_chain_after_failed_block_control() -> None:
    with run_stock_postgres() as url:
        for case in CASES:
            check_chained_mode(url, *case)
