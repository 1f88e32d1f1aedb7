"""A READ COMMITTED snapshot must precede its statement's lock wait, also if a table is rewritten during that wait."""

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres

# The set-up, and DDL that hides no row from an earlier snapshot in PostgreSQL.
CASES = {
    "cluster": ("", "CLUSTER prices USING prices_pkey"),
    "dropped_key": ("", "ALTER TABLE prices DROP CONSTRAINT prices_pkey"),
    "wider_numeric": ("ALTER TABLE prices ADD rate numeric(10, 2)", "ALTER TABLE prices ALTER rate TYPE numeric"),
    "renamed_label": (
        "CREATE TYPE tier AS ENUM ('basic'); ALTER TABLE prices ADD tier tier DEFAULT 'basic'",
        "ALTER TYPE tier RENAME VALUE 'basic' TO 'standard'",
    ),
}


def charge_during_price_change(url: str, setup_sql: str, ddl: str) -> bytes | None:
    """The price is 10 when the UPDATE is seen to wait for its row, and 11 afterwards."""
    return run_behind_lock(
        url,
        setup_sql=setup_sql,
        lock_sql="SELECT FROM charges WHERE id = 1 FOR UPDATE",
        statement="UPDATE charges SET amount = 1 WHERE id = 1 RETURNING get_stable_price()",
        holder_sql=f"UPDATE prices SET amount = 11; {ddl}",
    )


@pytest.mark.parametrize("case_name", CASES)
def test_snapshot_precedes_wait(shared_cluster: Cluster, case_name: str) -> None:
    assert charge_during_price_change(shared_cluster.get_postgres_url(), *CASES[case_name]) in (b"10", b"40001")


@pytest.mark.parametrize("ddl", ["CLUSTER prices USING prices_pkey", "TRUNCATE prices"])
def test_statement_reads_earlier_storage(shared_cluster: Cluster, ddl: str) -> None:
    assert charge_during_price_change(shared_cluster.get_postgres_url(), "", ddl) == b"10"


def test_ddl_without_rewrite_control(shared_cluster: Cluster) -> None:
    url = shared_cluster.get_postgres_url()
    assert charge_during_price_change(url, "", "ALTER TABLE prices ADD note text") == b"10"


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for setup_sql, ddl in CASES.values():
            assert charge_during_price_change(url, setup_sql, ddl) == b"10"
