"""Autocommit statements that wait for one row must leave a backend to the statement that unblocks them."""

import time
from contextlib import ExitStack

import pytest

from harness import Cluster
from harness.pending_queries import receive_outcome, send_queries

MAX_BACKENDS = 40
CLIENT_COUNT = 50
ARRIVAL_SECONDS = 5
SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE products (id int PRIMARY KEY, sku text, stock int); INSERT INTO products VALUES (1, 'a', 1000);
    CREATE PROCEDURE update_after_rollback() LANGUAGE plpgsql AS
        'BEGIN ROLLBACK; UPDATE products SET stock = stock - 1 WHERE id = 1; END'"""
SPECULATIVE_STATEMENTS = {
    "ended_speculation": "UPDATE products SET stock = stock - (SELECT 1) WHERE id = 1",
    "discarded_attempt": "CALL update_after_rollback()",
}
STATEMENTS = {
    "other_column": "UPDATE products SET stock = stock - 1 WHERE sku = 'a'",
    "for_update": "SELECT FROM products WHERE id = 1 FOR UPDATE",
    "do": "DO $$ BEGIN UPDATE products SET stock = 0 WHERE id = 1; END $$",
    **SPECULATIVE_STATEMENTS,
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)


def check_termination_of_holder(cluster: Cluster, statement: str) -> None:
    cluster.query(SCHEMA)
    with ExitStack() as stack, cluster.connect_postgres(options="-c statement_timeout=5s") as operator:
        holder = cluster.connect_postgres()
        stack.callback(holder.close)
        holder.execute("BEGIN")
        [(holder_pid,)] = holder.execute("SELECT pg_backend_pid() FROM products FOR UPDATE")
        waiters = send_queries(stack, cluster, statement.encode(), CLIENT_COUNT)
        time.sleep(ARRIVAL_SECONDS)
        operator.pgconn.send_query(f"SELECT pg_terminate_backend({holder_pid})".encode())
        outcome = receive_outcome(operator.pgconn)
        holder.close()
        for waiter in waiters:
            receive_outcome(waiter)
    assert outcome == b"t"


@pytest.mark.parametrize("case", STATEMENTS)
def test_operator_terminates_the_holder(cluster: Cluster, case: str) -> None:
    check_termination_of_holder(cluster, STATEMENTS[case])


def test_update_by_primary_key_control(cluster: Cluster) -> None:
    check_termination_of_holder(cluster, "UPDATE products SET stock = 0 WHERE id = 1")
