"""With CACHE 1, `nextval` under a weak lock must exceed the value of the previous holder of a conflicting lock."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
DROP SCHEMA public CASCADE;
CREATE SCHEMA public;
CREATE SEQUENCE versions;
CREATE TABLE streams (id int PRIMARY KEY);
INSERT INTO streams VALUES (1);
"""
LOCK_PAIRS = [
    ("LOCK streams IN EXCLUSIVE MODE", "LOCK streams IN ROW EXCLUSIVE MODE"),
    ("SELECT FROM streams FOR UPDATE", "SELECT FROM streams FOR KEY SHARE"),
]


def take_successive_versions(urls: list[str], lock_statements: tuple[str, str]) -> list[int]:
    with psycopg.connect(urls[0], autocommit=True) as later, psycopg.connect(urls[1], autocommit=True) as earlier:
        later.execute(SCHEMA)
        later.execute("SELECT nextval('versions') FROM generate_series(1, 50)")
        versions = []
        for connection, lock_statement in zip([earlier, later], lock_statements, strict=True):
            with connection.transaction():
                connection.execute(lock_statement)
                versions.append(connection.execute("SELECT nextval('versions')").fetchall()[0][0])
        return versions


@pytest.fixture(scope="module")
def urls(start_shared_cluster) -> list[str]:
    cluster: Cluster = start_shared_cluster(computes=2)
    return [cluster.get_postgres_url(index) for index in range(2)]


@pytest.mark.parametrize("lock_statements", LOCK_PAIRS, ids=["table", "row"])
def test_values_ascend_under_weak_lock(urls: list[str], lock_statements: tuple[str, str]) -> None:
    versions = take_successive_versions(urls, lock_statements)
    assert versions == sorted(versions)


def test_share_lock_control(urls: list[str]) -> None:
    versions = take_successive_versions(urls, ("SELECT FROM streams FOR UPDATE", "SELECT FROM streams FOR SHARE"))
    assert versions == sorted(versions)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for lock_statements in LOCK_PAIRS:
            assert take_successive_versions([url, url], lock_statements) == [51, 52]
