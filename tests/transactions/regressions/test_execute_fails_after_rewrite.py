"""In READ COMMITTED, an EXECUTE that waits for the rewrite of its own table must return that table's rows."""

import psycopg
import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock_holder
from harness.stock_postgres import run_stock_postgres

SETUP_SQL = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 10), (2, 10)"""
QUERY = "SELECT sum(amount) FROM prices"
REWRITE = "CLUSTER prices USING prices_pkey"


def read_behind_lock(url: str, statement: str, holder_sql: str) -> bytes | None:
    with psycopg.connect(url, autocommit=True) as waiter, psycopg.connect(url, autocommit=True) as holder:
        holder.execute(SETUP_SQL)
        waiter.execute(f"PREPARE get_total AS {QUERY}".encode())
        return run_behind_lock_holder(
            url, waiter, holder, lock_sql="LOCK TABLE prices", statement=statement, holder_sql=holder_sql
        )


@pytest.mark.parametrize("holder_sql", [REWRITE, "ALTER TABLE prices ADD weight float DEFAULT random()"])
@pytest.mark.parametrize("statement", ["EXECUTE get_total", "CREATE TABLE totals AS EXECUTE get_total; TABLE totals"])
def test_execute_behind_rewrite(shared_cluster: Cluster, statement: str, holder_sql: str) -> None:
    assert read_behind_lock(shared_cluster.get_postgres_url(), statement, holder_sql) == b"20"


def test_execute_in_function_behind_rewrite(shared_cluster: Cluster) -> None:
    statement = "DO $$ BEGIN EXECUTE 'CREATE TABLE totals AS EXECUTE get_total'; END $$; TABLE totals"
    assert read_behind_lock(shared_cluster.get_postgres_url(), statement, REWRITE) == b"20"


@pytest.mark.parametrize(("statement", "holder_sql"), [(QUERY, REWRITE), ("EXECUTE get_total", "SELECT")])
def test_without_execute_or_rewrite_control(shared_cluster: Cluster, statement: str, holder_sql: str) -> None:
    assert read_behind_lock(shared_cluster.get_postgres_url(), statement, holder_sql) == b"20"


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert read_behind_lock(url, "EXECUTE get_total", REWRITE) == b"20"
