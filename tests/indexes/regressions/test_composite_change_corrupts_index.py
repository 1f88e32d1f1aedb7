"""A change of a type that an indexed function returns must keep the index correct."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    CREATE TYPE account_key AS (region int, number int);
    CREATE FUNCTION build_key(number int) RETURNS account_key IMMUTABLE LANGUAGE plpgsql AS
        'DECLARE result public.account_key; BEGIN result.number := number; RETURN result; END';
    CREATE TABLE accounts (id int PRIMARY KEY, number int);
    CREATE UNIQUE INDEX ON accounts (build_key(number));
    INSERT INTO accounts SELECT id, id FROM generate_series(1, 100) AS id"""
CHANGES = ["DROP ATTRIBUTE region", "ADD ATTRIBUTE branch int"]


def check_index(url: str, other_url: str, change: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA)
        assert run_statement(connection, f"ALTER TYPE account_key {change}").sqlstate is None
    with psycopg.connect(other_url, autocommit=True, options="-c enable_seqscan=off") as connection:
        rows = connection.execute("SELECT id FROM accounts WHERE build_key(number) = build_key(5)").fetchall()
        sqlstate = run_statement(connection, "INSERT INTO accounts VALUES (1000, 5)").sqlstate
        assert (rows, sqlstate) == ([(5,)], "23505")


@pytest.mark.parametrize("change", CHANGES)
def test_index_after_attribute_change(cluster: Cluster, change: str):
    check_index(cluster.get_postgres_url(0), cluster.get_postgres_url(1), change)


@pytest.mark.parametrize("change", CHANGES)
def test_index_after_attribute_change_control(change: str):
    with run_stock_postgres() as url:
        check_index(url, url, change)


@pytest.mark.parametrize(
    "expression",
    [
        "ARRAY[build_key({})]",
        "build_key({})::checked_key",
        "ROW(build_key({}))::nested_key",
        "ARRAY[ROW(build_key({}))::nested_key]",
    ],
)
def test_index_on_containing_type_is_rebuilt(shared_cluster: Cluster, expression: str):
    with shared_cluster.connect_postgres() as connection, connection.transaction(force_rollback=True):
        connection.execute(
            f"""{SCHEMA}; CREATE DOMAIN checked_key AS account_key; CREATE TYPE nested_key AS (key account_key);
                CREATE INDEX ON accounts (({expression.format("number")}));
                ALTER TYPE account_key DROP ATTRIBUTE region; SET LOCAL enable_seqscan = off"""
        )
        query = f"SELECT id FROM accounts WHERE {expression.format('number')} = {expression.format(5)}"
        assert connection.execute(query).fetchall() == [(5,)]


@pytest.mark.parametrize("change", ["ADD branch int DEFAULT 7", "DROP region"])
def test_whole_row_index_is_rebuilt(shared_cluster: Cluster, change: str):
    with shared_cluster.connect_postgres() as connection, connection.transaction(force_rollback=True):
        connection.execute(
            f"""CREATE TABLE accounts AS SELECT 1 AS region, 5 AS number; CREATE UNIQUE INDEX ON accounts ((accounts));
                ALTER TABLE accounts {change}"""
        )
        assert run_statement(connection, "INSERT INTO accounts TABLE accounts").sqlstate == "23505"
