"""A function that is not volatile must read at its statement's snapshot, also after the statement waited for a row."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders VALUES (1, 10);
    CREATE TABLE rates (id int PRIMARY KEY, rate int); INSERT INTO rates VALUES (1, 1);
    CREATE FUNCTION apply_rate(int) RETURNS int {volatility} LANGUAGE plpgsql AS
        'BEGIN RETURN $1 * (SELECT rate FROM rates WHERE id = 1); END';
    CREATE FUNCTION add_with_rate(int, int) RETURNS int STABLE LANGUAGE plpgsql AS
        'BEGIN RETURN $1 + apply_rate($2); END';
    CREATE AGGREGATE sum_with_rate(int) (sfunc = add_with_rate, stype = int, initcond = 0);
    CREATE FUNCTION lock_order() RETURNS int LANGUAGE sql AS 'SELECT total FROM orders WHERE id = 1 FOR UPDATE'"""
STATEMENTS = {
    "update": "UPDATE orders SET total = apply_rate(total) WHERE id = 1 RETURNING total",
    "select_for_update": "SELECT apply_rate(total) FROM orders WHERE id = 1 FOR UPDATE",
    "volatile_argument": "SELECT apply_rate(lock_order())",
}


def run_after_row_wait(cluster: Cluster, statement: str, volatility: str) -> str:
    with open_sessions(cluster, 0, 0) as (holder, waiter):
        holder.run_checked(SCHEMA.format(volatility=volatility))
        holder.run_checked("BEGIN; UPDATE orders SET total = 100; UPDATE rates SET rate = 7")
        result = waiter.start_blocked(statement)
        holder.run_checked("COMMIT")
        return get_summary(result)


@pytest.mark.parametrize("case", STATEMENTS)
def test_immutable_function(shared_cluster: Cluster, case: str) -> None:
    assert run_after_row_wait(shared_cluster, STATEMENTS[case], "IMMUTABLE") == "100"


def test_aggregate_with_stable_transition_function(shared_cluster: Cluster) -> None:
    """`pg_proc.provolatile` is immutable for every aggregate."""
    assert run_after_row_wait(shared_cluster, "SELECT sum_with_rate(lock_order())", "STABLE") == "100"


@pytest.mark.parametrize("case", STATEMENTS)
def test_stable_function_control(shared_cluster: Cluster, case: str) -> None:
    assert run_after_row_wait(shared_cluster, STATEMENTS[case], "STABLE") == "100"
