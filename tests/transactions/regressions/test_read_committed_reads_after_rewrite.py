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
COPY_PRICE_BODY = """DECLARE price int := length(pg_advisory_xact_lock(1)::text) + get_stable_price();
    BEGIN INSERT INTO copies VALUES (price); END"""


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


def test_cached_plan_of_later_snapshot_keeps_position(shared_cluster: Cluster) -> None:
    """A volatile caller first plans and runs the function's query for the new storage."""
    price = run_behind_lock(
        shared_cluster.get_postgres_url(),
        setup_sql="""CREATE FUNCTION read_repeatedly() RETURNS int LANGUAGE plpgsql AS
            'BEGIN FOR i IN 1..9 LOOP PERFORM get_stable_price(); END LOOP; RETURN 0; END'""",
        lock_sql="SELECT FROM charges WHERE id = 1 FOR UPDATE",
        statement="UPDATE charges SET amount = 1 WHERE id = 1 RETURNING read_repeatedly() + get_stable_price()",
        holder_sql="UPDATE prices SET amount = 11; CLUSTER prices USING prices_pkey",
    )
    assert price in (b"10", b"40001")


@pytest.mark.parametrize("statement", ["CALL copy_price()", f"DO '{COPY_PRICE_BODY}'"], ids=["call", "do"])
def test_expression_of_procedure_keeps_position(shared_cluster: Cluster, statement: str) -> None:
    """No query encloses the function's, since PL/pgSQL evaluates the expression directly."""
    price = run_behind_lock(
        shared_cluster.get_postgres_url(),
        setup_sql=f"""CREATE TABLE copies (amount int);
            CREATE PROCEDURE copy_price() LANGUAGE plpgsql AS '{COPY_PRICE_BODY}'""",
        lock_sql="SELECT pg_advisory_xact_lock(1)",
        statement=f"{statement}; TABLE copies",
        holder_sql="UPDATE prices SET amount = 11; CLUSTER prices USING prices_pkey",
    )
    assert price == b"10"
