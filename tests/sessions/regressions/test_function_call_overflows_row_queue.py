"""Autocommit updates of one hot row must queue for it, and not fail with 40001 in READ COMMITTED."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.pending_queries import count_finished, receive_outcome, send_queries

MAX_BACKENDS = 40
CLIENT_COUNT = 80
DURATION_SECONDS = 3
SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE EXTENSION hstore;
    CREATE TABLE products (id int PRIMARY KEY, stock int, token text, attributes hstore);
    INSERT INTO products VALUES (1, 1000000, '', '');
    CREATE FUNCTION decrement_in_plpgsql(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 - 1; END';
    CREATE FUNCTION decrement_in_sql(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 - 1'"""
ASSIGNMENTS = {
    "immutable": "stock = decrement_in_plpgsql(stock)",
    "inlined": "stock = decrement_in_sql(stock), token = md5(token)",
    "extension_operator": "attributes = attributes || 'color => red'",
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)


def count_errors(cluster: Cluster, statement: str, schema: str = SCHEMA, setup_sql: str = "") -> Counter[str | None]:
    def run_client(connection: psycopg.Connection) -> Counter[str | None]:
        errors: Counter[str | None] = Counter()
        while time.monotonic() < deadline:
            try:
                connection.execute(statement)
            except psycopg.Error as error:
                errors[error.sqlstate] += 1
        return errors

    cluster.query(schema)
    with ExitStack() as stack, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        connections = [stack.enter_context(cluster.connect_postgres()) for _ in range(CLIENT_COUNT)]
        for connection in connections:
            connection.execute(setup_sql)
        deadline = time.monotonic() + DURATION_SECONDS
        return sum(executor.map(run_client, connections), Counter())


@pytest.mark.parametrize("case", ASSIGNMENTS)
def test_update_that_calls_a_function(cluster: Cluster, case: str) -> None:
    assert count_errors(cluster, f"UPDATE products SET {ASSIGNMENTS[case]} WHERE id = 1") == {}


def test_builtin_function_control(cluster: Cluster) -> None:
    assert count_errors(cluster, "UPDATE products SET stock = stock - 1, token = md5(token) WHERE id = 1") == {}


@pytest.mark.parametrize(
    "statement",
    [
        "WITH changes AS (UPDATE products SET token = md5(token) WHERE id = 1 RETURNING id) TABLE changes",
        "DO $$ BEGIN UPDATE products SET token = md5(token) WHERE id = 1; END $$",
        "SELECT 1; UPDATE products SET token = md5(token) WHERE id = 1",
    ],
    ids=["with", "do", "implicit_block"],
)
@pytest.mark.xfail(
    strict=True,
    reason="other: A WITH clause, a DO block or a message of several statements that updates a hot row fails "
    "with 40001 once such waiters hold three quarters of max_backends.",
)
def test_other_statement_outside_a_block(cluster: Cluster, statement: str) -> None:
    cluster.query(SCHEMA)
    with ExitStack() as stack, cluster.connect_postgres() as holder:
        with holder.transaction():
            holder.execute("SELECT FROM products FOR UPDATE")
            waiters = send_queries(stack, cluster, statement.encode(), CLIENT_COUNT)
            # The timeout expires if all waiters stay queued, which is the correct behaviour.
            with suppress(TimeoutError):
                wait_until(lambda: count_finished(waiters), "an eviction", timeout_seconds=20)
        assert set(map(receive_outcome, waiters)) <= {None, b"1"}
