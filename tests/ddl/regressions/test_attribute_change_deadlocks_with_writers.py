"""ADD ATTRIBUTE of a type that an indexed function returns must not deadlock with a writer of the table."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster, wait_until
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

TYPE_DEFINITION = "CREATE TYPE account_key AS (number int)"
CHANGE_STATEMENT = "ALTER TYPE account_key ADD ATTRIBUTE branch int"
SCHEMA = """
    CREATE FUNCTION build_key(number int) RETURNS account_key IMMUTABLE LANGUAGE plpgsql
        AS 'DECLARE key public.account_key; BEGIN key.number = number; RETURN key; END';
    CREATE TABLE accounts (id int PRIMARY KEY, number int); CREATE INDEX ON accounts (build_key(number))"""


def check_no_deadlock(url: str, type_definition: str, change_statement: str) -> None:
    with (
        psycopg.connect(url, autocommit=True) as owner,
        psycopg.connect(url, autocommit=True) as writer,
        ThreadPoolExecutor() as executor,
    ):
        owner.execute(f"{type_definition}; {SCHEMA}")
        # This removes the type from the cache of every backend.
        owner.execute("ALTER TYPE account_key RENAME ATTRIBUTE number TO code")
        owner.execute("ALTER TYPE account_key RENAME ATTRIBUTE code TO number")
        writer.execute("BEGIN; LOCK accounts IN ROW EXCLUSIVE MODE")
        change = executor.submit(run_statement, owner, change_statement)
        wait_until(lambda: change.done() or writer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
        insert = run_statement(writer, "INSERT INTO accounts VALUES (1, 1)")
        writer.execute("COMMIT")
        assert (insert.sqlstate, change.result().sqlstate) == (None, None)


def test_change_beside_writer(cluster: Cluster):
    check_no_deadlock(cluster.get_postgres_url(), TYPE_DEFINITION, CHANGE_STATEMENT)


def test_change_beside_writer_control():
    with run_stock_postgres() as url:
        check_no_deadlock(url, TYPE_DEFINITION, CHANGE_STATEMENT)
