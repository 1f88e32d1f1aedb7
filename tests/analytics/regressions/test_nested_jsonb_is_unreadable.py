"""A `jsonb` document that INSERT has accepted must stay readable, and its row must stay deletable."""

import psycopg
import pytest

from harness import Cluster

SHALLOW_DEPTH = 1_000
REFUSED_DEPTH = 200_000
STATEMENTS = [
    "SELECT document::text FROM events",
    "UPDATE events SET amount = 0",
    "UPDATE events SET document = NULL",
    "DELETE FROM events",
]


def insert_documents(cluster: Cluster, max_depth: int) -> int:
    """Bisects for the greatest nesting depth below `max_depth` that INSERT accepts. Returns the committed row count."""
    cluster.query("CREATE TABLE events (id int PRIMARY KEY, amount int, document jsonb)")
    cluster.query("CREATE INDEX ON events (amount)")
    row_count, accepted_depth = 0, 0
    with cluster.connect_postgres() as connection:
        while max_depth - accepted_depth > 1:
            depth = (accepted_depth + max_depth) // 2
            try:
                connection.execute("INSERT INTO events VALUES (%s, 10, %s)", [depth, "[" * depth + "]" * depth])
                row_count, accepted_depth = row_count + 1, depth
            except (psycopg.errors.StatementTooComplex, psycopg.errors.ProgramLimitExceeded):
                max_depth = depth
    assert row_count > 0
    return row_count


@pytest.mark.parametrize("statement", STATEMENTS)
def test_nested_jsonb(cluster: Cluster, statement: str):
    row_count = insert_documents(cluster, REFUSED_DEPTH)
    with cluster.connect_postgres() as connection:
        assert connection.execute(statement.encode()).rowcount == row_count


def test_nested_jsonb_control(cluster: Cluster):
    row_count = insert_documents(cluster, SHALLOW_DEPTH)
    with cluster.connect_postgres() as connection:
        for statement in STATEMENTS:
            assert connection.execute(statement.encode()).rowcount == row_count
