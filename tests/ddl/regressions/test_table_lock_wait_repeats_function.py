"""A function that waits for a table lock must keep its earlier reads, and its caller the snapshot."""

import pytest

from harness import Cluster, wait_until
from harness.price_change import PRICE, SCHEMA, run_during_price_change
from harness.sessions import get_summary, open_sessions

LOCK_SQL = "BEGIN; LOCK charges"
READ_BEFORE_WAIT = "SELECT get_volatile_price() + run_sql('SELECT FROM charges')"


def test_earlier_read_is_kept(shared_cluster: Cluster) -> None:
    assert run_during_price_change(shared_cluster, LOCK_SQL, f"SELECT {PRICE}", READ_BEFORE_WAIT) == "10"


def test_earlier_read_in_a_block_control(shared_cluster: Cluster) -> None:
    assert run_during_price_change(shared_cluster, LOCK_SQL, "BEGIN", READ_BEFORE_WAIT) == "10"


def test_caller_keeps_its_snapshot(shared_cluster: Cluster) -> None:
    statement = f"SELECT run_sql('SELECT FROM charges') + {PRICE}"
    assert run_during_price_change(shared_cluster, LOCK_SQL, "BEGIN", statement) == "10"


@pytest.mark.parametrize("setup_sql", ["SELECT", "BEGIN"], ids=["autocommit", "block"])
def test_statement_after_the_wait_sees_the_holder(shared_cluster: Cluster, setup_sql: str) -> None:
    statement = "SELECT get_volatile_price(), get_stable_price()"
    assert run_during_price_change(shared_cluster, "BEGIN; LOCK prices", setup_sql, statement) == "11,10"


def test_first_read_follows_the_rewrite_that_it_waited_for(shared_cluster: Cluster) -> None:
    """PostgreSQL shows an earlier snapshot a rewritten table as empty."""
    lock_sql = "BEGIN; ALTER TABLE prices ALTER amount TYPE bigint"
    assert run_during_price_change(shared_cluster, lock_sql, "BEGIN", "SELECT get_stable_price()") == "11"


def test_new_index_does_not_move_the_snapshot(shared_cluster: Cluster) -> None:
    lock_sql = "BEGIN; ALTER TABLE prices ADD UNIQUE (id, amount)"
    assert run_during_price_change(shared_cluster, lock_sql, "BEGIN", "SELECT get_stable_price()") == "10"


@pytest.mark.parametrize("setup_sql", [f"SELECT {PRICE}", "BEGIN"], ids=["cached", "block"])
@pytest.mark.parametrize(
    "wait_query",
    [
        "SELECT count(*) FROM pg_locks WHERE pid = {} AND NOT granted",
        "SELECT count(*) FROM pg_stat_activity WHERE pid = {} AND wait_event_type = 'Lock'",
        "SELECT cardinality(pg_blocking_pids({}))",
    ],
    ids=["pg_locks", "pg_stat_activity", "pg_blocking_pids"],
)
def test_observer_commits_during_the_wait(shared_cluster: Cluster, wait_query: str, setup_sql: str) -> None:
    with open_sessions(shared_cluster, 0, 0, 0) as (holder, waiter, observer):
        holder.run_checked(SCHEMA)
        holder.run_checked(LOCK_SQL)
        waiter.run_checked(setup_sql)
        future = waiter.start(f"SELECT run_sql('SELECT FROM charges') + {PRICE}")
        wait_until(lambda: observer.run(wait_query.format(waiter.pid)) == "1", "the lock wait")
        observer.run_checked("UPDATE prices SET amount = 11")
        holder.run_checked("ROLLBACK")
        assert get_summary(future) == "10"


@pytest.mark.parametrize("condition", ["OTHERS", "query_canceled"])
def test_exception_handler_does_not_see_the_end_of_a_speculation(shared_cluster: Cluster, condition: str) -> None:
    function_sql = f"""CREATE FUNCTION count_charges() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        RETURN (SELECT count(*) FROM charges); EXCEPTION WHEN {condition} THEN RETURN -1; END $$"""
    assert run_during_price_change(shared_cluster, LOCK_SQL, function_sql, "SELECT count_charges()") == "2"


@pytest.mark.parametrize(("setting", "sqlstate"), [("lock_timeout", "55P03"), ("statement_timeout", "57014")])
@pytest.mark.parametrize("timeout_ms", [50, 150, 600])
def test_timeout_ends_the_wait(shared_cluster: Cluster, setting: str, sqlstate: str, timeout_ms: int) -> None:
    with open_sessions(shared_cluster, 0, 0) as (holder, waiter):
        holder.run_checked(SCHEMA)
        holder.run_checked(LOCK_SQL)
        waiter.run_checked(f"SET {setting} = {timeout_ms}")
        assert waiter.run(READ_BEFORE_WAIT) == sqlstate
