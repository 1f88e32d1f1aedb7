"""A stable function outside any query must keep the statement's snapshot if it waits for a table's rewrite."""

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres

STATEMENTS = {
    "copy_default": "COPY lines (id) FROM PROGRAM 'echo 1'; SELECT amount FROM lines",
    "execute_argument": "PREPARE get_argument (int) AS SELECT $1; EXECUTE get_argument (get_stable_price())",
    "sql_function": "PREPARE get_sql_argument (int) AS SELECT $1; EXECUTE get_sql_argument (get_sql_price())",
    "loop_in_function": "DO 'DECLARE price int; BEGIN price := loop_over_prices(); "
    "INSERT INTO lines VALUES (1, price); END'; SELECT amount FROM lines",
    "deferred_trigger": "BEGIN; INSERT INTO quotes VALUES (1); COMMIT; SELECT amount FROM lines",
}
SETUP_SQL = """
CREATE TABLE lines (id int, amount int DEFAULT get_stable_price());
CREATE FUNCTION get_sql_price() RETURNS int STABLE LANGUAGE sql AS 'SELECT amount FROM prices';
CREATE FUNCTION loop_over_prices() RETURNS int STABLE LANGUAGE plpgsql AS $$
DECLARE price int; BEGIN FOR price IN SELECT amount FROM prices LOOP RETURN price; END LOOP; END $$;
CREATE TABLE quotes (id int);
CREATE FUNCTION add_line() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE price int := get_stable_price(); BEGIN INSERT INTO lines VALUES (1, price); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER add_line AFTER INSERT ON quotes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_line()"""
REWRITE = "CLUSTER prices USING prices_pkey"


def read_during_price_change(url: str, statement: str, ddl: str) -> bytes | None:
    """The price is 10 when `statement` is seen to wait, and 11 afterwards."""
    return run_behind_lock(
        url,
        setup_sql=SETUP_SQL,
        lock_sql="LOCK TABLE prices",
        statement=statement,
        holder_sql=f"UPDATE prices SET amount = 11; {ddl}",
    )


@pytest.mark.parametrize("case_name", STATEMENTS)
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
