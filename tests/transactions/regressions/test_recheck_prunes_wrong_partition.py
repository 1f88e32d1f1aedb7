"""A statement that waits for a row must recheck it against the partition that holds its match."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest

from harness import Cluster
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    DROP TABLE IF EXISTS orders, refunds;
    CREATE TABLE orders (id int PRIMARY KEY, refunded int, note text);
    CREATE TABLE refunds (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
    CREATE TABLE refunds_1 PARTITION OF refunds FOR VALUES FROM (1) TO (5);
    CREATE TABLE refunds_2 PARTITION OF refunds FOR VALUES FROM (5) TO (100000);
    INSERT INTO orders SELECT n, 0 FROM generate_series(1, 8) n;
    INSERT INTO refunds SELECT n, 10 * n FROM generate_series(1, 20000) n;
    ANALYZE orders, refunds;
"""
STATEMENTS = {
    "subquery": "UPDATE orders SET refunded = (SELECT amount FROM refunds WHERE refunds.id = orders.id)",
    "join": "UPDATE orders SET refunded = amount FROM refunds WHERE refunds.id = orders.id",
}
EXPECTED_ROWS = [(n, 10 * n) for n in range(1, 9)]
Connect = Callable[[], psycopg.Connection[Any]]


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


def update_behind_writer(connect: Connect, statement: str, setting: str = "SELECT") -> list[Any]:
    """Runs `statement` while another transaction changes `note` of order 2, and returns the committed rows."""
    with ThreadPoolExecutor(1) as executor, connect() as waiter, connect() as observer, connect() as holder:
        observer.execute(SCHEMA)
        waiter.execute(f"SET enable_hashjoin = off; SET enable_mergejoin = off; {setting}")
        holder.execute("BEGIN; UPDATE orders SET note = 'gift' WHERE id = 2")
        update = executor.submit(waiter.execute, statement)
        wait_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        wait_until(lambda: observer.execute(wait_query).fetchone(), "a row lock wait")
        holder.execute("COMMIT")
        update.result()
        return observer.execute("SELECT id, refunded FROM orders ORDER BY id").fetchall()


@pytest.mark.parametrize("form", STATEMENTS)
def test_update_keeps_match_after_wait(shared_cluster: Cluster, form: str) -> None:
    assert update_behind_writer(shared_cluster.connect_postgres, STATEMENTS[form]) == EXPECTED_ROWS


@pytest.mark.parametrize("form", STATEMENTS)
def test_without_lookahead_control(shared_cluster: Cluster, form: str) -> None:
    setting = "SET waterline.enable_input_lookahead = off"
    assert update_behind_writer(shared_cluster.connect_postgres, STATEMENTS[form], setting) == EXPECTED_ROWS


@pytest.mark.parametrize("form", STATEMENTS)
def test_stock_postgres_control(stock_url: str, form: str) -> None:
    assert update_behind_writer(lambda: psycopg.connect(stock_url, autocommit=True), STATEMENTS[form]) == EXPECTED_ROWS


def add_values_behind_writer(connect: Connect) -> list[Any]:
    """Runs the bulk update that ORMs generate on the partitioned table, with the default planner settings."""
    with ThreadPoolExecutor(1) as executor, connect() as waiter, connect() as observer, connect() as holder:
        observer.execute(SCHEMA)
        holder.execute("BEGIN; UPDATE refunds SET amount = amount + 1 WHERE id = 2")
        update = executor.submit(
            waiter.execute,
            """UPDATE refunds SET amount = amount + delta
               FROM (VALUES (2, 100), (7, 100)) AS changes (id, delta) WHERE changes.id = refunds.id""",
        )
        wait_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        wait_until(lambda: observer.execute(wait_query).fetchone(), "a row lock wait")
        holder.execute("COMMIT")
        update.result()
        return observer.execute("SELECT amount FROM refunds WHERE id IN (2, 7) ORDER BY id").fetchall()


def test_update_from_values_changes_every_row(shared_cluster: Cluster) -> None:
    assert add_values_behind_writer(shared_cluster.connect_postgres) == [(121,), (170,)]


def test_update_from_values_on_stock_postgres_control(stock_url: str) -> None:
    assert add_values_behind_writer(lambda: psycopg.connect(stock_url, autocommit=True)) == [(121,), (170,)]
