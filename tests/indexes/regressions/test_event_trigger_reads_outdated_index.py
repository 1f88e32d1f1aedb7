"""A `ddl_command_end` trigger must not read an index that its statement has yet to rebuild."""

import psycopg

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    CREATE TYPE account_key AS (region int, number int); CREATE TABLE found_accounts (id int);
    CREATE FUNCTION build_key(number int) RETURNS account_key IMMUTABLE LANGUAGE plpgsql
        AS 'DECLARE key public.account_key; BEGIN key.number = number; RETURN key; END';
    CREATE TABLE accounts (id int PRIMARY KEY, number int); INSERT INTO accounts VALUES (5, 5);
    CREATE UNIQUE INDEX ON accounts (build_key(number));
    CREATE FUNCTION find_account() RETURNS event_trigger LANGUAGE plpgsql SET enable_seqscan = off
        AS 'BEGIN INSERT INTO found_accounts SELECT id FROM accounts WHERE build_key(number) = build_key(5); END';
    CREATE EVENT TRIGGER find_account ON ddl_command_end EXECUTE FUNCTION find_account()"""


def check_trigger_result(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA)
        sqlstate = run_statement(connection, "ALTER TYPE account_key DROP ATTRIBUTE region").sqlstate
        assert (sqlstate, connection.execute("TABLE found_accounts").fetchall()) in [(None, [(5,)]), ("0A000", [])]


def test_trigger_finds_row(cluster: Cluster):
    check_trigger_result(cluster.get_postgres_url())


def test_trigger_finds_row_control():
    with run_stock_postgres() as url:
        check_trigger_result(url)
