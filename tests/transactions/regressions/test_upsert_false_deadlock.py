"""Statements that all change one and the same row cannot deadlock in PostgreSQL."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness.sessions import get_summary, open_sessions
from harness.stock_postgres import run_stock_postgres

SCHEMA = "CREATE TABLE carts (id bigserial PRIMARY KEY, email text UNIQUE, item_count int)"
UPSERT = (
    "INSERT INTO carts (email, item_count) VALUES ('a', 1) "
    "ON CONFLICT (email) DO UPDATE SET item_count = carts.item_count + 1"
)
DELETE = "DELETE FROM carts WHERE email = 'a'"
DURATION_SECONDS = 10


def count_errors(urls: list[str]) -> Counter:
    """Runs UPSERT and DELETE in autocommit mode, each in three sessions. Returns the number of errors by SQLSTATE."""

    def repeat_statement(url: str, sql: str) -> Counter:
        error_counts, deadline = Counter(), time.monotonic() + DURATION_SECONDS
        with psycopg.connect(url, autocommit=True) as connection:
            while time.monotonic() < deadline:
                try:
                    connection.execute(sql)
                except psycopg.Error as error:
                    error_counts[error.sqlstate] += 1
        return error_counts

    with psycopg.connect(urls[0], autocommit=True) as connection:
        connection.execute(SCHEMA)
    with ThreadPoolExecutor(6) as executor:
        return sum(executor.map(repeat_statement, urls * 3, [UPSERT] * 3 + [DELETE] * 3), Counter())


def test_single_upserts_and_deletes_of_one_row_do_not_deadlock(shared_cluster):
    assert count_errors([shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(1)]) == {}


def test_row_holder_can_upsert_while_another_upsert_waits(shared_cluster):
    with open_sessions(shared_cluster, 0, 1) as (holder, waiter):
        holder.run_checked(f"{SCHEMA}; {UPSERT}")
        holder.run_checked("BEGIN")
        holder.run_checked("SELECT FROM carts WHERE email = 'a' FOR UPDATE")
        waiter.run_checked("BEGIN")
        future = waiter.start_blocked(UPSERT)
        summaries = [holder.run(UPSERT), holder.run("COMMIT"), get_summary(future)]
        assert summaries == ["INSERT 0 1", "COMMIT", "INSERT 0 1"]


def test_single_upserts_and_deletes_on_stock_postgres_control():
    with run_stock_postgres() as url:
        assert count_errors([url, url]) == {}
