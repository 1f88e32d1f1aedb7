"""A parameter on the left of BETWEEN has the type of its comparison with the first bound, as in PostgreSQL."""

import psycopg
import pytest

from harness import Cluster

CONDITIONS = {
    "date_first": ("$1 BETWEEN starts_on AND ends_at", "2024-02-25 12:00", "date"),
    "timestamp_first": ("$1 BETWEEN created_at AND ends_on", "2024-02-25 12:00", "timestamp"),
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster(computes=1)
    cluster.query(
        """CREATE TABLE offers
               (id int PRIMARY KEY, starts_on date, ends_at timestamp, created_at timestamp, ends_on date);
           INSERT INTO offers VALUES (1, '2024-02-01', '2024-02-25 06:00', '2024-02-01', '2024-02-25')"""
    )
    return cluster


def compare_rows(cluster: Cluster, condition: str, parameter: str) -> None:
    sql = f"SELECT count(*) FROM offers WHERE {condition}"
    with cluster.connect_postgres() as connection:
        expected = psycopg.RawCursor(connection).execute(sql, [parameter]).fetchall()
    with cluster.connect_query_server() as connection, connection.cursor() as cursor:
        assert cursor.execute(sql, [parameter]).fetchall() == expected


@pytest.mark.parametrize("name", CONDITIONS)
def test_both_bounds_see_one_type(cluster: Cluster, name: str) -> None:
    condition, parameter, _ = CONDITIONS[name]
    compare_rows(cluster, condition, parameter)


@pytest.mark.parametrize("name", CONDITIONS)
def test_explicit_cast_control(cluster: Cluster, name: str) -> None:
    condition, parameter, sql_type = CONDITIONS[name]
    compare_rows(cluster, condition.replace("$1", f"$1::{sql_type}"), parameter)
