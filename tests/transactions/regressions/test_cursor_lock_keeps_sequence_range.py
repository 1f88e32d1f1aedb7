"""With CACHE 1, `nextval` after a FETCH that locks a row must exceed the value of that lock's previous holder."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
DROP SCHEMA public CASCADE;
CREATE SCHEMA public;
CREATE SEQUENCE versions;
CREATE TABLE streams (id int PRIMARY KEY);
INSERT INTO streams VALUES (1), (2);
"""
NEXT_VERSION = "SELECT nextval('versions')"
LOCK_SECOND_ROW = "SELECT id FROM streams WHERE id = 2 FOR UPDATE"


def take_successive_versions(urls: list[str], lock_statement: str) -> list[int]:
    """Returns the values that two successive holders of row 2 take. The later one locks it with `lock_statement`."""
    with psycopg.connect(urls[0], autocommit=True) as later, psycopg.connect(urls[1], autocommit=True) as earlier:
        later.execute(SCHEMA)
        later.execute(f"{NEXT_VERSION} FROM generate_series(1, 50)")
        with later.transaction():
            later.execute("DECLARE stream_cursor CURSOR FOR SELECT id FROM streams ORDER BY id FOR UPDATE")
            later.execute("FETCH stream_cursor")
            later.execute(NEXT_VERSION)
            with earlier.transaction():
                earlier.execute(LOCK_SECOND_ROW)
                [(earlier_version,)] = earlier.execute(NEXT_VERSION)
            assert later.execute(lock_statement).fetchall() == [(2,)]
            [(later_version,)] = later.execute(NEXT_VERSION)
        return [earlier_version, later_version]


@pytest.fixture(scope="module")
def urls(start_shared_cluster) -> list[str]:
    cluster: Cluster = start_shared_cluster(computes=2)
    return [cluster.get_postgres_url(index) for index in range(2)]


def test_values_ascend_after_fetch(urls: list[str]) -> None:
    versions = take_successive_versions(urls, "FETCH stream_cursor")
    assert versions == sorted(versions)


def test_select_control(urls: list[str]) -> None:
    versions = take_successive_versions(urls, LOCK_SECOND_ROW)
    assert versions == sorted(versions)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert take_successive_versions([url, url], "FETCH stream_cursor") == [52, 53]
