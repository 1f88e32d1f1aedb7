"""A parameter has one type in a statement, which PostgreSQL infers from its first use."""

import psycopg
import pytest

from harness import Cluster

CUTOFF = "2024-03-01 12:00"


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TABLE orders (id int PRIMARY KEY, due_on date, placed_at timestamp);
           INSERT INTO orders VALUES (1, '2024-03-05', '2024-02-28 09:00'), (2, '2024-03-05', '2024-03-01 09:00')"""
    )
    return shared_cluster


def compare_counts(cluster: Cluster, sql: str, parameters: list[str]) -> None:
    with cluster.connect_postgres() as connection:
        expected = psycopg.RawCursor(connection).execute(sql, parameters).fetchall()
    with cluster.connect_query_server() as connection, connection.cursor() as cursor:
        assert cursor.execute(sql, parameters).fetchall() == expected


def test_one_parameter_in_two_comparisons(cluster: Cluster) -> None:
    compare_counts(cluster, "SELECT count(*) FROM orders WHERE due_on >= $1 AND placed_at < $1", [CUTOFF])


@pytest.mark.parametrize(
    "sql, parameter",
    [
        ("SELECT $1::int, $1::text", "007"),
        ("SELECT count(*) FILTER (WHERE due_on >= $1) FROM orders WHERE placed_at < $1", CUTOFF),
        ("SELECT (SELECT max($1::date)), count(*) FROM orders WHERE placed_at < $1", CUTOFF),
        ("SELECT $1::date, count(*) FROM (SELECT * FROM orders WHERE placed_at < $1) AS early", CUTOFF),
        ("SELECT placed_at < $1, count(*) FROM orders GROUP BY 1 HAVING min(due_on) > $1 ORDER BY 1", CUTOFF),
    ],
)
def test_first_use_is_that_of_the_analysis(cluster: Cluster, sql: str, parameter: str) -> None:
    compare_counts(cluster, sql, [parameter])


def test_two_parameters_control(cluster: Cluster) -> None:
    compare_counts(cluster, "SELECT count(*) FROM orders WHERE due_on >= $1 AND placed_at < $2", [CUTOFF, CUTOFF])
