"""Every use of a parameter has the type of its first use, also a use whose context asks for no type or for text."""

import psycopg
import pytest

from harness import Cluster

STATEMENTS = {
    "concat": ("SELECT count(*) FROM orders WHERE id = $1 OR id::text LIKE concat('%', $1)", "07"),
    "select_list": ("SELECT count(*) FILTER (WHERE due_on >= $1), $1 AS cutoff FROM orders", "2024-03-01 12:00"),
    "subquery_column": (
        """SELECT order_count FROM (SELECT count(*) FILTER (WHERE id >= $1) AS order_count, $1 AS threshold FROM orders)
           AS report WHERE threshold > '9'""",
        "10",
    ),
    "varchar_first": ("SELECT count(*) FROM orders WHERE reference = $1 OR code = $1", "a1 "),
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster(computes=1)
    cluster.query(
        """CREATE TABLE orders (id int PRIMARY KEY, due_on date, reference varchar(10), code char(5));
           INSERT INTO orders SELECT n, date '2024-02-01' + n, 'a' || n % 5, 'a' || n % 5
           FROM generate_series(1, 100) AS n"""
    )
    return cluster


def compare_rows(cluster: Cluster, sql: str, parameter: str) -> None:
    with cluster.connect_postgres() as connection:
        expected = psycopg.RawCursor(connection).execute(sql, [parameter]).fetchall()
    with cluster.connect_query_server() as connection, connection.cursor() as cursor:
        assert cursor.execute(sql, [parameter]).fetchall() == expected


@pytest.mark.parametrize("name", STATEMENTS)
def test_later_use_has_type_of_first_use(cluster: Cluster, name: str) -> None:
    compare_rows(cluster, *STATEMENTS[name])


@pytest.mark.parametrize(
    "sql, parameter",
    [
        ("SELECT count(*) FROM orders WHERE due_on >= $1 AND extract(month FROM $1) = 3", "2024-03-01"),
        ("SELECT sum(id) OVER (ORDER BY id ROWS $1 PRECEDING) * 1.0 / $1, $1 / 2 FROM orders ORDER BY id", "3"),
    ],
)
def test_use_that_needs_the_type_or_is_in_a_window(cluster: Cluster, sql: str, parameter: str) -> None:
    compare_rows(cluster, sql, parameter)


@pytest.mark.parametrize("name, sql_type", list(zip(STATEMENTS, ["int", "date", "int", "text"], strict=True)))
def test_explicit_casts_control(cluster: Cluster, name: str, sql_type: str) -> None:
    sql, parameter = STATEMENTS[name]
    compare_rows(cluster, sql.replace("$1", f"$1::{sql_type}"), parameter)
