"""A parameter on the left of IN has the type of the list's constants, also if a column precedes them."""

import psycopg

from harness import Cluster

CONSTANTS = "timestamp '2024-01-01', timestamp '2024-01-02'"


def compare_rows(cluster: Cluster, members: str) -> None:
    cluster.query("CREATE TABLE IF NOT EXISTS deliveries AS SELECT date '2024-01-05' AS due_on")
    sql, parameters = f"SELECT count(*) FROM deliveries WHERE $1 IN ({members})", ["2024-01-05 03:00"]
    with cluster.connect_postgres() as connection:
        expected = psycopg.RawCursor(connection).execute(sql, parameters).fetchall()
    with cluster.connect_query_server() as connection, connection.cursor() as cursor:
        assert cursor.execute(sql, parameters).fetchall() == expected


def test_column_precedes_constants(shared_cluster: Cluster) -> None:
    compare_rows(shared_cluster, f"due_on, {CONSTANTS}")


def test_column_follows_constants_control(shared_cluster: Cluster) -> None:
    compare_rows(shared_cluster, f"{CONSTANTS}, due_on")
