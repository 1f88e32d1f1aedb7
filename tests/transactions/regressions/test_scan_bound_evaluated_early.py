"""A table scan must evaluate the other side of a comparison for the same rows as PostgreSQL, in either tier."""

from collections.abc import Callable

import psycopg

from harness.stock_postgres import run_stock_postgres


def count_rows_after_switch(url: str, evict_rows: Callable[[], None]) -> int:
    """A cursor filters by a setting, which changes after its first FETCH."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE events (id int PRIMARY KEY, tenant int)")
        connection.execute("INSERT INTO events SELECT n, n / 1000 FROM generate_series(0, 2999) n")
        evict_rows()
        connection.execute("BEGIN; SET app.tenant = 0")
        connection.execute(
            "DECLARE c CURSOR FOR SELECT id FROM events WHERE tenant = current_setting('app.tenant')::int"
        )
        connection.execute("FETCH 10 c; SET app.tenant = 1")
        return len(connection.execute("FETCH ALL c").fetchall())


def test_cursor_on_cold_rows(cluster):
    assert count_rows_after_switch(cluster.get_postgres_url(), lambda: cluster.tier(evict=True)) == 1000


def test_cursor_on_hot_rows_control(cluster):
    assert count_rows_after_switch(cluster.get_postgres_url(), lambda: None) == 1000


def test_cursor_on_stock_postgres_control():
    with run_stock_postgres() as url:
        assert count_rows_after_switch(url, lambda: None) == 1000


def list_side_effects(url: str) -> list[tuple]:
    """No row passes the first condition, so PostgreSQL does not run the subqueries."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(
            """CREATE SEQUENCE numbers; CREATE TABLE batches (id int);
               CREATE TABLE jobs (is_due bool, batch_id int); INSERT INTO jobs VALUES (false, 1);
               CREATE FUNCTION open_batch() RETURNS int LANGUAGE sql AS 'INSERT INTO batches VALUES (2) RETURNING id'"""
        )
        connection.execute("DELETE FROM jobs WHERE is_due AND batch_id < (SELECT open_batch())")
        connection.execute("SELECT FROM jobs WHERE is_due AND batch_id < (SELECT nextval('numbers'))")
        return connection.execute("SELECT count(*), nextval('numbers') FROM batches").fetchall()


def test_unreached_subquery_has_no_effect(cluster):
    assert list_side_effects(cluster.get_postgres_url()) == [(0, 1)]


def test_unreached_subquery_has_no_effect_control():
    with run_stock_postgres() as url:
        assert list_side_effects(url) == [(0, 1)]
