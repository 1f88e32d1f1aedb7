"""Joins that PostgreSQL runs through an index went to a query server, which compared all pairs of rows."""

import pytest

from harness import Cluster


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE TABLE events (id int PRIMARY KEY, kind int);
        INSERT INTO events SELECT id, id % 97 FROM generate_series(1, 20000) AS id""")
    shared_cluster.query("ANALYZE events")
    return shared_cluster


@pytest.mark.parametrize(
    ("sql", "expected_text"),
    [
        ("SELECT count(*) FROM events a JOIN events b ON b.id BETWEEN a.id AND a.id + 3", "all pairs"),
        ("SELECT count(*) FROM events a JOIN events b ON b.id = a.kind OR b.id = a.id + 1", "all pairs"),
        ("SELECT sum((SELECT max(id) FROM events WHERE id < a.id)) FROM events a", "all pairs"),
        ("SELECT sum((SELECT kind FROM events WHERE id = a.id - 1)) FROM events a", "Remote SQL"),
        ("SELECT sum(kind) FROM events WHERE id > (SELECT max(kind) FROM events)", "Remote SQL"),
    ],
)
def test_only_joins_with_an_equality_are_offloaded(cluster: Cluster, sql: str, expected_text: str) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 10000")
        assert expected_text in str(connection.execute(f"EXPLAIN {sql}").fetchall())
