"""DDL that PostgreSQL skips with a notice neither waits for other DDL nor blocks it."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

TABLES = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE counters (value int); INSERT INTO counters VALUES (0);
    CREATE TABLE events (day int) PARTITION BY LIST (day); CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1)
"""
ENSURE_PARTITION = "CREATE TABLE IF NOT EXISTS events_1 PARTITION OF events FOR VALUES IN (1)"
SKIPPED_STATEMENTS = [
    ENSURE_PARTITION,
    "DROP TRIGGER IF EXISTS absent ON events",
    "DROP POLICY IF EXISTS absent ON events",
]


def run_overlapping_writers(urls: list[str], statement: str) -> str | None:
    """Returns the SQLSTATE of the second writer, which runs while the first one's transaction is open."""
    with psycopg.connect(urls[0], autocommit=True) as first, psycopg.connect(urls[1], autocommit=True) as second:
        first.execute(TABLES)
        transaction = f"BEGIN; SET LOCAL lock_timeout = '3s'; {statement}; INSERT INTO events VALUES (1)"
        first.execute(transaction)
        return run_statement(second, transaction).sqlstate


def run_counter_updates(url: str) -> list[str | None]:
    """The transactions share one row lock, so there is no cycle."""
    update = "UPDATE counters SET value = 1"
    with (
        ThreadPoolExecutor() as executor,
        psycopg.connect(url, autocommit=True) as observer,
        psycopg.connect(url, autocommit=True) as second,
        psycopg.connect(url, autocommit=True) as first,
    ):
        first.execute(TABLES)
        first.execute(f"BEGIN; {update}")
        second.execute(f"BEGIN; {ENSURE_PARTITION}")
        second_outcome = executor.submit(run_statement, second, update)
        wait_until(lambda: observer.execute("SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'").rowcount > 0)
        first_outcome = run_statement(first, ENSURE_PARTITION)
        first.execute("COMMIT")
        return [first_outcome.sqlstate, second_outcome.result().sqlstate]


@pytest.mark.parametrize("statement", SKIPPED_STATEMENTS)
def test_skipped_ddl_blocks_no_writer(shared_cluster: Cluster, statement: str):
    assert run_overlapping_writers([shared_cluster.get_postgres_url(index) for index in (0, 1)], statement) is None


def test_skipped_ddl_causes_no_deadlock(shared_cluster: Cluster):
    assert run_counter_updates(shared_cluster.get_postgres_url(0)) == [None, None]


def test_skipped_ddl_control():
    with run_stock_postgres() as url:
        assert [run_overlapping_writers([url, url], statement) for statement in SKIPPED_STATEMENTS] == [None] * 3
        assert run_counter_updates(url) == [None, None]


@pytest.mark.parametrize("target", ["INDEX by_value", "TABLE counters"])
def test_reindex_does_not_wait_for_index_creation(shared_cluster: Cluster, target: str):
    shared_cluster.query(f"{TABLES}; CREATE INDEX by_value ON counters (value)")
    with shared_cluster.connect_postgres() as creator, shared_cluster.connect_postgres() as maintainer:
        creator.execute("BEGIN; CREATE INDEX ON counters (value DESC)")
        maintainer.execute("SET lock_timeout = '3s'")
        maintainer.execute(f"REINDEX {target}")
