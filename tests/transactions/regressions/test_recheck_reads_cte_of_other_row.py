"""An UPDATE that waits for a row must evaluate a correlated WITH query for that row again."""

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
    CREATE TABLE refunds (id int PRIMARY KEY, amount int);
    INSERT INTO orders SELECT n, 0 FROM generate_series(1, 8) n;
    INSERT INTO refunds SELECT n, 10 * n FROM generate_series(1, 8) n;
"""
SUBQUERIES = {
    "used_twice": """WITH own AS (SELECT amount FROM refunds WHERE refunds.id = orders.id)
                     SELECT (SELECT sum(amount) FROM own) * (SELECT count(*) FROM own)""",
    "recursive": """WITH RECURSIVE own (depth, amount) AS (
                        SELECT 1, amount FROM refunds WHERE refunds.id = orders.id
                        UNION ALL SELECT depth + 1, amount FROM own WHERE depth < 3)
                    SELECT max(amount) FROM own""",
}
EXPECTED_ROWS = [(n, 10 * n) for n in range(1, 9)]
Connect = Callable[[], psycopg.Connection[Any]]


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


def update_behind_writer(connect: Connect, subquery: str, setting: str = "SELECT") -> list[Any]:
    """Assigns `subquery` while another transaction changes `note` of order 2, and returns the committed rows."""
    with ThreadPoolExecutor(1) as executor, connect() as waiter, connect() as observer, connect() as holder:
        observer.execute(SCHEMA)
        waiter.execute(setting)
        holder.execute("BEGIN; UPDATE orders SET note = 'gift' WHERE id = 2")
        update = executor.submit(waiter.execute, f"UPDATE orders SET refunded = ({subquery})")
        wait_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        wait_until(lambda: observer.execute(wait_query).fetchone(), "a row lock wait")
        holder.execute("COMMIT")
        update.result()
        return observer.execute("SELECT id, refunded FROM orders ORDER BY id").fetchall()


@pytest.mark.parametrize("form", SUBQUERIES)
def test_row_gets_its_own_value(shared_cluster: Cluster, form: str) -> None:
    assert update_behind_writer(shared_cluster.connect_postgres, SUBQUERIES[form]) == EXPECTED_ROWS


@pytest.mark.parametrize("form", SUBQUERIES)
def test_without_lookahead_control(shared_cluster: Cluster, form: str) -> None:
    setting = "SET waterline.enable_input_lookahead = off"
    assert update_behind_writer(shared_cluster.connect_postgres, SUBQUERIES[form], setting) == EXPECTED_ROWS


@pytest.mark.parametrize("form", SUBQUERIES)
def test_stock_postgres_control(stock_url: str, form: str) -> None:
    assert update_behind_writer(lambda: psycopg.connect(stock_url, autocommit=True), SUBQUERIES[form]) == EXPECTED_ROWS
