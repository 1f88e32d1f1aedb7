"""A recurring unprepared statement must raise the planning errors of inlined calls and pulled-up subqueries."""

import uuid

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, state text, due_on date);
INSERT INTO orders SELECT id, 'open', '2026-01-01' FROM generate_series(1, 1000) AS id;
CREATE TABLE batches (id int PRIMARY KEY);
CREATE FUNCTION is_due(due_on date, day text) RETURNS boolean STABLE LANGUAGE sql
    RETURN due_on < to_date(day, 'YYYY-MM-DD');
CREATE FUNCTION get_batch_id(id int, divisor int) RETURNS int STABLE LANGUAGE sql RETURN id + 10 / divisor;
CREATE FUNCTION list_orders(pattern text) RETURNS SETOF orders STABLE LANGUAGE sql
    AS 'SELECT * FROM orders WHERE id = 5000 AND state ~ pattern';
ANALYZE orders"""
WARM_UP_COUNT = 30
# The statement, a valid value, an invalid value, and PostgreSQL's SQLSTATE for the invalid one.
CASES = {
    "inlined_function": (
        "UPDATE orders SET state = state WHERE id = 7 AND (state = 'open' OR is_due(due_on, '{}'))",
        "2026-02-01",
        "2026-13-45",
        "22008",
    ),
    "inlined_function_in_removed_join": (
        "SELECT orders.id FROM orders LEFT JOIN batches ON batches.id = get_batch_id(orders.id, {}) "
        "WHERE orders.id = 1",
        "2",
        "0",
        "22012",
    ),
    "inlined_table_function": ("SELECT * FROM list_orders('{}')", "op.*", "(", "2201B"),
    "with_query_column": (
        "WITH input AS (SELECT '{}'::text AS day) UPDATE orders SET state = state FROM input "
        "WHERE id = 7 AND (state = 'open' OR due_on < to_date(day, 'YYYY-MM-DD'))",
        "2026-02-01",
        "2026-13-45",
        "22008",
    ),
    "values_column": (
        "SELECT id FROM orders, (VALUES ('{}')) AS input (pattern) WHERE id = 5000 AND state ~ pattern",
        "op.*",
        "(",
        "2201B",
    ),
}


def check_error(url: str, case_name: str, warm_up_count: int) -> None:
    template, valid_value, invalid_value, expected_sqlstate = CASES[case_name]
    schema = f"schema_{uuid.uuid4().hex}"
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
        connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}; {SCHEMA}".encode())
        for _ in range(warm_up_count):
            connection.execute(template.format(valid_value).encode())
        outcome = run_statement(connection, template.format(invalid_value))
        assert (outcome.sqlstate or outcome.status) == expected_sqlstate


@pytest.mark.parametrize("case_name", CASES)
def test_recurring_statement_raises_error(shared_cluster: Cluster, case_name: str) -> None:
    check_error(shared_cluster.get_postgres_url(), case_name, WARM_UP_COUNT)


@pytest.mark.parametrize("case_name", CASES)
def test_first_execution_control(shared_cluster: Cluster, case_name: str) -> None:
    check_error(shared_cluster.get_postgres_url(), case_name, warm_up_count=0)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for case_name in CASES:
            check_error(url, case_name, WARM_UP_COUNT)
