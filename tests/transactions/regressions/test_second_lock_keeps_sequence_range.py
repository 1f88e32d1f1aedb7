"""With CACHE 1, `nextval` must ascend with the holders of a lock, also of a transaction's second lock."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

LOCK_STATEMENTS = ["SELECT pg_advisory_xact_lock({})", "LOCK TABLE stream_{} IN EXCLUSIVE MODE"]
SCHEMA = """
DROP SCHEMA public CASCADE;
CREATE SCHEMA public;
CREATE SEQUENCE versions;
CREATE TABLE stream_1 (version bigint);
CREATE TABLE stream_2 (version bigint);
"""


def take_version(connection: psycopg.Connection, lock_statement: str) -> int:
    connection.execute(lock_statement)
    return int(connection.execute("SELECT nextval('versions')").fetchall()[0][0])


def take_successive_versions(urls: list[str], lock_statement: str, has_write: bool = False) -> list[int]:
    """Returns the values that two successive holders of lock 2 get. The later holder has used lock 1 before."""
    with psycopg.connect(urls[0], autocommit=True) as later, psycopg.connect(urls[1], autocommit=True) as earlier:
        later.execute(SCHEMA)
        later.execute("SELECT nextval('versions') FROM generate_series(1, 50)")
        with later.transaction():
            version = take_version(later, lock_statement.format(1))
            if has_write:
                later.execute("INSERT INTO stream_1 VALUES (%s)", [version])
            with earlier.transaction():
                earlier_version = take_version(earlier, lock_statement.format(2))
            return [earlier_version, take_version(later, lock_statement.format(2))]


@pytest.fixture(scope="module")
def urls(start_shared_cluster) -> list[str]:
    cluster: Cluster = start_shared_cluster(computes=2)
    return [cluster.get_postgres_url(index) for index in range(2)]


@pytest.mark.parametrize("lock_statement", LOCK_STATEMENTS)
def test_values_ascend_under_second_lock(urls: list[str], lock_statement: str) -> None:
    versions = take_successive_versions(urls, lock_statement)
    assert versions == sorted(versions)


@pytest.mark.parametrize("lock_statement", LOCK_STATEMENTS)
def test_write_between_locks_control(urls: list[str], lock_statement: str) -> None:
    versions = take_successive_versions(urls, lock_statement, has_write=True)
    assert versions == sorted(versions)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for lock_statement in LOCK_STATEMENTS:
            assert take_successive_versions([url, url], lock_statement) == [52, 53]
