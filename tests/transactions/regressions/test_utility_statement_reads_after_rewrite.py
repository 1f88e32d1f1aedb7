"""A stable function under COPY or EXECUTE must keep the statement's snapshot if it waits for a table's rewrite."""

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = (
    "wrong answer: A stable function in a default of COPY FROM or in an argument of EXECUTE reads rows that were "
    "committed during its lock wait, if that table was also rewritten."
)
STATEMENTS = {
    "copy_default": "COPY lines (id) FROM PROGRAM 'echo 1'; SELECT amount FROM lines",
    "execute_argument": "PREPARE get_argument (int) AS SELECT $1; EXECUTE get_argument (get_stable_price())",
}
REWRITE = "CLUSTER prices USING prices_pkey"


def read_during_price_change(url: str, statement: str, ddl: str) -> bytes | None:
    """The price is 10 when `statement` is seen to wait, and 11 afterwards."""
    return run_behind_lock(
        url,
        setup_sql="CREATE TABLE lines (id int, amount int DEFAULT get_stable_price())",
        lock_sql="LOCK TABLE prices",
        statement=statement,
        holder_sql=f"UPDATE prices SET amount = 11; {ddl}",
    )


@pytest.mark.parametrize("case_name", STATEMENTS)
@pytest.mark.xfail(strict=False, reason=XFAIL_REASON)
def test_snapshot_precedes_wait(shared_cluster: Cluster, case_name: str) -> None:
    url = shared_cluster.get_postgres_url()
    assert read_during_price_change(url, STATEMENTS[case_name], REWRITE) in (b"10", b"40001")


@pytest.mark.parametrize("case_name", STATEMENTS)
def test_ddl_without_rewrite_control(shared_cluster: Cluster, case_name: str) -> None:
    url = shared_cluster.get_postgres_url()
    assert read_during_price_change(url, STATEMENTS[case_name], "ALTER TABLE prices ADD note text") == b"10"


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for statement in STATEMENTS.values():
            assert read_during_price_change(url, statement, REWRITE) == b"10"
