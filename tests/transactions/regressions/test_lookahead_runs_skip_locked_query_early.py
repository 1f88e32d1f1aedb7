"""A WITH query with SKIP LOCKED must skip the rows that its own statement has already changed, as in PostgreSQL."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

# Each waiting player of 1 to 6 takes the next one as a partner. A player who was taken is skipped.
SCHEMA = """
    DROP TABLE IF EXISTS players;
    CREATE TABLE players (id int PRIMARY KEY, partner_id int);
    INSERT INTO players SELECT generate_series(1, 100000);
    ANALYZE players"""
WITH_QUERY = """
    WITH waiting AS (SELECT id FROM players WHERE id <= 6 ORDER BY id FOR UPDATE SKIP LOCKED)
    UPDATE players SET partner_id = waiting.id FROM waiting WHERE players.id = waiting.id + 1"""
FROM_SUBQUERY = """
    UPDATE players SET partner_id = waiting.id
    FROM (SELECT id, id + 1 AS next_id FROM players WHERE id <= 6 ORDER BY id FOR UPDATE SKIP LOCKED) AS waiting
    WHERE players.id = waiting.next_id"""
with_each_statement = pytest.mark.parametrize("statement", [WITH_QUERY, FROM_SUBQUERY], ids=["with", "from"])
EXPECTED = [(2, 1), (4, 3), (6, 5)]


def list_pairs(url: str, statement: str) -> list[tuple[int, int]]:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA.encode())
        assert "Nested Loop" in str(connection.execute(f"EXPLAIN {statement}".encode()).fetchall())
        connection.execute(statement.encode())
        return connection.execute("SELECT * FROM players WHERE partner_id IS NOT NULL ORDER BY id").fetchall()


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@with_each_statement
def test_changed_rows_are_skipped(shared_cluster: Cluster, statement: str) -> None:
    assert list_pairs(shared_cluster.get_postgres_url(), statement) == EXPECTED


@with_each_statement
def test_stock_postgres_control(stock_url: str, statement: str) -> None:
    assert list_pairs(stock_url, statement) == EXPECTED
