"""A transaction that holds a lock on a relation passes the DDL that waits for that lock, as in PostgreSQL."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

TABLES = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE orders (id int PRIMARY KEY, amount int); CREATE INDEX orders_amount ON orders (amount);
    CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) FROM orders;
    CREATE TABLE events (day int) PARTITION BY LIST (day); CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1)
"""
# The holder's first statement, the waiter's only statement, and the holder's second statement.
SCHEDULES = {
    "partition": (
        "INSERT INTO events VALUES (1)",
        "CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)",
        "CREATE TABLE events_3 PARTITION OF events FOR VALUES IN (3)",
    ),
    "refresh": ("TABLE totals", "REFRESH MATERIALIZED VIEW totals", "REFRESH MATERIALIZED VIEW totals"),
    "truncate": ("TABLE events_1", "TRUNCATE events", "TRUNCATE events_1"),
    "drop_index": ("TABLE orders", "DROP INDEX orders_amount", "LOCK TABLE orders IN EXCLUSIVE MODE"),
    "foreign_key": (
        "INSERT INTO orders VALUES (1, 1)",
        "CREATE TABLE lines (order_id int REFERENCES orders)",
        "CREATE TABLE refunds (order_id int REFERENCES orders)",
    ),
    "alter": ("TABLE orders", "ALTER TABLE orders ADD note text", "ALTER TABLE orders ADD code int"),
    "other_table": ("TABLE orders", "TRUNCATE orders, events", "CREATE INDEX ON events (day)"),
    "child_index": (
        "INSERT INTO events_1 VALUES (1)",
        "ALTER TABLE events ADD note text",
        "CREATE INDEX ON events_1 (day)",
    ),
}


def list_sqlstates(url: str, schedule: tuple[str, str, str]) -> list[str | None]:
    """Both sessions use one server."""
    first_sql, waiter_sql, second_sql = schedule
    with (
        ThreadPoolExecutor() as executor,
        psycopg.connect(url, autocommit=True) as observer,
        psycopg.connect(url, autocommit=True) as waiter,
        psycopg.connect(url, autocommit=True) as holder,
    ):
        holder.execute(TABLES)
        holder.execute(f"BEGIN; {first_sql}")
        waiter_outcome = executor.submit(run_statement, waiter, waiter_sql)
        wait_until(lambda: observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0)
        holder_outcome = run_statement(holder, second_sql)
        holder.execute("COMMIT")
        return [holder_outcome.sqlstate, waiter_outcome.result().sqlstate]


@pytest.mark.parametrize("name", SCHEDULES)
def test_lock_holder_passes_waiting_ddl(shared_cluster: Cluster, name: str):
    assert list_sqlstates(shared_cluster.get_postgres_url(0), SCHEDULES[name]) == [None, None]


def test_lock_holder_passes_waiting_ddl_control():
    with run_stock_postgres() as url:
        for schedule in SCHEDULES.values():
            assert list_sqlstates(url, schedule) == [None, None]


def test_lock_holder_still_queues_across_nodes(shared_cluster: Cluster):
    """The first lock of each transaction blocks nobody, so the second must wait in the queue."""
    shared_cluster.query(TABLES)
    transaction = "TABLE orders; LOCK TABLE orders IN EXCLUSIVE MODE; SELECT pg_sleep(0.05)"

    def run_transactions(compute_index: int) -> set[str | None]:
        with shared_cluster.connect_postgres(compute_index) as connection:
            return {run_statement(connection, transaction).sqlstate for _ in range(10)}

    with ThreadPoolExecutor() as executor:
        assert list(executor.map(run_transactions, (0, 1, 0, 1))) == [{None}] * 4


def test_deadlock_through_queue_and_row_lock_is_detected(shared_cluster: Cluster):
    shared_cluster.query(f"{TABLES}; INSERT INTO orders VALUES (1, 1)")
    update, lock = "UPDATE orders SET amount = 2", "LOCK TABLE events"
    with (
        ThreadPoolExecutor() as executor,
        shared_cluster.connect_postgres(0) as first,
        shared_cluster.connect_postgres(1) as second,
    ):
        first.execute(f"BEGIN; {update}")
        second.execute(f"BEGIN; {lock}")
        outcomes = executor.map(run_statement, (first, second), (lock, update))
        assert {outcome.sqlstate for outcome in outcomes} == {None, "40P01"}


@pytest.mark.parametrize("waiter_sql", ["TRUNCATE orders", "CREATE INDEX ON orders (id)", "REINDEX TABLE orders"])
@pytest.mark.parametrize("second_sql", ["ALTER TABLE orders ADD code int", "CREATE INDEX ON orders (id, amount)"])
def test_index_builder_passes_queued_ddl(shared_cluster: Cluster, waiter_sql: str, second_sql: str):
    shared_cluster.query(TABLES)
    with (
        ThreadPoolExecutor() as executor,
        shared_cluster.connect_postgres() as observer,
        shared_cluster.connect_postgres() as waiter,
        shared_cluster.connect_postgres() as holder,
    ):
        holder.execute("BEGIN; CREATE INDEX ON orders (amount)")
        waiter_outcome = executor.submit(run_statement, waiter, waiter_sql)
        waits = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        wait_until(lambda: waiter_outcome.done() or observer.execute(waits).rowcount > 0)
        holder_outcome = run_statement(holder, second_sql)
        holder.execute("COMMIT")
        assert [holder_outcome.sqlstate, waiter_outcome.result().sqlstate] == [None, None]
