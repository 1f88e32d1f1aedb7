"""Other transactions must find unlocked the rows that a slow bulk statement has not reached."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from harness.sessions import Session, get_summary, open_sessions

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, cost int); INSERT INTO jobs SELECT generate_series(1, 10);
    CREATE FUNCTION compute_cost(id int) RETURNS int {volatility} LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_sleep(60) WHERE id = 3; RETURN id; END'"""
# `pause_at_row` waits until the creating session releases its advisory lock.
PAUSING_SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, code int UNIQUE, cost int);
    INSERT INTO jobs SELECT id, id, 0 FROM generate_series(1, {row_count}) AS id;
    CREATE FUNCTION pause_at_row(id int) RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_xact_lock(2048) WHERE id = {paused_id}; RETURN id; END';
    SELECT pg_advisory_lock(2048)"""
RESUME = "SELECT pg_advisory_unlock(2048)"
UPDATE = "UPDATE jobs SET cost = cost + 1 RETURNING pause_at_row(id)"
UPSERT = """INSERT INTO jobs SELECT id, id, 1 FROM generate_series(1, 10) AS id
    ON CONFLICT (id) DO UPDATE SET cost = jobs.cost + 1 RETURNING pause_at_row(id)"""
JOIN = """SET enable_hashjoin = off; SET enable_mergejoin = off; UPDATE jobs SET cost = cost + 1
    FROM generate_series(1, 10) AS job_id WHERE id = job_id RETURNING pause_at_row(id)"""
DELETE = "DELETE FROM jobs WHERE cost = 0 RETURNING pause_at_row(id)"
COUNT_UNLOCKED = "SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED)"


def count_unlocked_rows(cluster: Cluster, volatility: str) -> str:
    with open_sessions(cluster, 0, 0) as (updater, worker):
        updater.run_checked(SCHEMA.format(volatility=volatility))
        updater.start("UPDATE jobs SET cost = 0 RETURNING compute_cost(id)")
        event_sql = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {updater.pid}"
        wait_until(lambda: worker.run(event_sql) == "PgSleep", "the third row")
        return worker.run(COUNT_UNLOCKED)


def test_stable_function(shared_cluster: Cluster) -> None:
    assert count_unlocked_rows(shared_cluster, "STABLE") == "7"


def test_volatile_function_control(shared_cluster: Cluster) -> None:
    assert count_unlocked_rows(shared_cluster, "VOLATILE") == "7"


@pytest.mark.parametrize(
    ("sql", "expected_totals"),
    [(UPDATE, "10,110"), (UPSERT, "10,110"), (JOIN, "10,110"), (DELETE, "1,100")],
    ids=["update", "upsert", "join", "delete"],
)
def test_statement_waits_for_revoked_row(shared_cluster: Cluster, sql: str, expected_totals: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (updater, worker):
        worker.run_checked(PAUSING_SCHEMA.format(row_count=10, paused_id=3))
        change = updater.start_blocked(f"BEGIN; {sql}")
        assert worker.run(COUNT_UNLOCKED) == "7"
        assert worker.run("SELECT FROM jobs WHERE id = 3 FOR UPDATE NOWAIT") == "55P03"
        assert worker.run("INSERT INTO jobs VALUES (11, 9)") == "23505"
        worker.run_checked(f"BEGIN; UPDATE jobs SET cost = cost + 100 WHERE id = 6; {RESUME}")
        event_sql = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {updater.pid}"
        wait_until(lambda: shared_cluster.query(event_sql) == [("transactionid",)], "the wait for row 6")
        worker.run_checked("COMMIT")
        assert change.result().sqlstate is None
        assert worker.run(COUNT_UNLOCKED) == "0"
        updater.run_checked("COMMIT")
        assert worker.run("SELECT count(*), sum(cost) FROM jobs") == expected_totals


def test_upsert_finds_row_inserted_at_unreached_key(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (updater, worker):
        worker.run_checked(PAUSING_SCHEMA.format(row_count=0, paused_id=3))
        change = updater.start_blocked(UPSERT)
        worker.run_checked("INSERT INTO jobs VALUES (6, 6, 100)")
        worker.run_checked(RESUME)
        assert change.result().sqlstate is None
        assert worker.run("SELECT count(*), sum(cost) FROM jobs") == "10,110"


@pytest.mark.parametrize(("isolation", "sqlstate"), [("READ COMMITTED", None), ("REPEATABLE READ", "40001")])
def test_writer_passes_late_batches(shared_cluster: Cluster, isolation: str, sqlstate: str | None) -> None:
    """The earlier locks are escalated, the slots have wrapped, and row 42,000 is in the background batch."""
    with open_sessions(shared_cluster, 0, 1) as (updater, worker):
        worker.run_checked(PAUSING_SCHEMA.format(row_count=45_000, paused_id=40_000))
        change = updater.start_blocked(f"BEGIN ISOLATION LEVEL {isolation}; {UPDATE}")
        ids = "1, 39999, 40000, 40001, 42000"
        assert worker.run(f"SELECT id FROM jobs WHERE id IN ({ids}) FOR UPDATE SKIP LOCKED") == "40001 42000"
        worker.run_checked("UPDATE jobs SET cost = cost + 100 WHERE id IN (40002, 42001)")
        worker.run_checked(RESUME)
        assert change.result().sqlstate == sqlstate
        updater.run_checked("COMMIT")
        assert worker.run("SELECT sum(cost) FROM jobs") == ("200" if sqlstate else "45200")


def test_statement_after_cancel_and_savepoint_rollback(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (updater, worker):
        worker.run_checked(PAUSING_SCHEMA.format(row_count=10, paused_id=3))
        updater.run_checked("BEGIN; SELECT FROM jobs WHERE id = 10 FOR SHARE; SAVEPOINT start")
        updater.run_checked("UPDATE jobs SET cost = 1; ROLLBACK TO start")
        change = updater.start_blocked(UPDATE)
        updater.connection.cancel_safe()
        assert get_summary(change) == "57014"
        updater.run_checked("ROLLBACK TO start")
        assert worker.run(COUNT_UNLOCKED) == "9"
        updater.start_blocked(UPDATE)
        assert worker.run(COUNT_UNLOCKED) == "6"


def test_overlapping_updates_lose_no_increment(shared_cluster: Cluster) -> None:
    def run_updates(seed: int, session: Session) -> int:
        generator, row_count = random.Random(seed), 0
        for _ in range(40):
            first_id, length = generator.randint(1, 300), generator.choice([1, 3, 200])
            condition = f"id >= {first_id} AND id < {first_id + length}"
            session.run_checked(f"UPDATE jobs SET cost = abs(cost) + 1 WHERE {condition} RETURNING pause_at_row(id)")
            row_count += length
        return row_count

    with open_sessions(shared_cluster, 0, 1, 0, 1, 0, 1) as sessions, ThreadPoolExecutor(len(sessions)) as executor:
        sessions[0].run_checked(PAUSING_SCHEMA.format(row_count=500, paused_id=0))
        expected_sum = sum(executor.map(run_updates, range(len(sessions)), sessions))
        assert sessions[0].run("SELECT sum(cost) FROM jobs") == str(expected_sum)
