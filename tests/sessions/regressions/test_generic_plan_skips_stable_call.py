"""A recurring unprepared statement must raise the error of a stable call that has none of the statement's values."""

import uuid

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, is_public boolean, tenant_id int, state text);
INSERT INTO orders SELECT id, true, 1 FROM generate_series(1, 1000) AS id;
CREATE FUNCTION get_tenant_id() RETURNS int STABLE LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('app.tenant_id') = '' THEN
        RAISE insufficient_privilege;
    END IF;
    RETURN current_setting('app.tenant_id');
END $$;
ANALYZE orders"""
WARM_UP_COUNT = 30
STATEMENTS = {
    "update": "UPDATE orders SET state = 'closed' WHERE id = 7 AND (is_public OR tenant_id = get_tenant_id())",
    "missing_row": "SELECT state FROM orders WHERE id = 5000 AND tenant_id = get_tenant_id()",
}
with_each_statement = pytest.mark.parametrize("statement", STATEMENTS.values(), ids=STATEMENTS)


def run_without_tenant(url: str, statement: str, warm_up_count: int) -> str | None:
    schema = f"schema_{uuid.uuid4().hex}"
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
        connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}; {SCHEMA}".encode())
        connection.execute("SET app.tenant_id = '1'")
        for _ in range(warm_up_count):
            connection.execute(statement.encode())
        connection.execute("SET app.tenant_id = ''")
        outcome = run_statement(connection, statement)
        return outcome.sqlstate or outcome.status


@with_each_statement
def test_recurring_statement_raises_error(shared_cluster: Cluster, statement: str) -> None:
    assert run_without_tenant(shared_cluster.get_postgres_url(), statement, WARM_UP_COUNT) == "42501"


@with_each_statement
def test_first_execution_control(shared_cluster: Cluster, statement: str) -> None:
    assert run_without_tenant(shared_cluster.get_postgres_url(), statement, warm_up_count=0) == "42501"


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for statement in STATEMENTS.values():
            assert run_without_tenant(url, statement, WARM_UP_COUNT) == "42501"
