"""With CACHE 1, `nextval` in ON CONFLICT DO UPDATE must exceed the value of the row lock's previous holder."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
DROP SCHEMA public CASCADE;
CREATE SCHEMA public;
CREATE SEQUENCE versions;
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE documents (id int PRIMARY KEY, version bigint DEFAULT nextval('versions'));
INSERT INTO accounts VALUES (1);
INSERT INTO documents VALUES (1);
"""
UPSERT = (
    "INSERT INTO documents VALUES (1) ON CONFLICT (id) DO UPDATE SET version = nextval('versions') RETURNING version"
)
LOCK_STATEMENTS = ["SELECT FROM accounts WHERE id = 1 FOR UPDATE", "SELECT pg_advisory_xact_lock(1)"]
LIST_WAITERS = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


def write_successive_versions(urls: list[str], first_statement: str) -> list[int]:
    """Returns the versions that two upserts of one row commit. The later one follows `first_statement`."""
    with (
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(urls[0], autocommit=True) as later,
        psycopg.connect(urls[0], autocommit=True) as monitor,
        psycopg.connect(urls[1], autocommit=True) as earlier,
    ):
        later.execute(SCHEMA)
        later.execute("SELECT nextval('versions') FROM generate_series(1, 50)")
        with later.transaction():
            later.execute(first_statement)
            with earlier.transaction():
                earlier.execute("SELECT FROM documents WHERE id = 1 FOR UPDATE")
                upsert = executor.submit(lambda: later.execute(UPSERT).fetchall()[0][0])
                wait_until(lambda: monitor.execute(LIST_WAITERS).fetchall())
                earlier_version = earlier.execute(UPSERT).fetchall()[0][0]
            return [earlier_version, upsert.result()]


@pytest.fixture(scope="module")
def urls(start_shared_cluster) -> list[str]:
    cluster: Cluster = start_shared_cluster(computes=2)
    return [cluster.get_postgres_url(index) for index in range(2)]


@pytest.mark.parametrize("lock_statement", LOCK_STATEMENTS)
def test_version_ascends_after_an_earlier_lock(urls: list[str], lock_statement: str) -> None:
    versions = write_successive_versions(urls, lock_statement)
    assert versions == sorted(versions)


def test_no_earlier_lock_control(urls: list[str]) -> None:
    versions = write_successive_versions(urls, "SELECT FROM accounts")
    assert versions == sorted(versions)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for lock_statement in LOCK_STATEMENTS:
            assert write_successive_versions([url, url], lock_statement) == [54, 55]
