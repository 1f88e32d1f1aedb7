"""A transaction's snapshot must precede the table lock wait of its first query, even if DDL commits during the wait."""

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres


def read_price_behind_ddl(url: str) -> bytes | None:
    return run_behind_lock(
        url,
        setup_sql="",
        lock_sql="LOCK prices",
        statement="BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT amount FROM prices; COMMIT",
        holder_sql="UPDATE prices SET amount = 11; ALTER TABLE prices ADD currency text",
    )


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="wrong answer: If DDL commits while the first query of a REPEATABLE READ transaction waits for a table "
    "lock, the transaction sees the commits during that wait. The result is consistent, but newer than PostgreSQL's.",
)
def test_snapshot_precedes_wait(cluster: Cluster) -> None:
    assert read_price_behind_ddl(cluster.get_postgres_url()) == b"10"


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert read_price_behind_ddl(url) == b"10"
