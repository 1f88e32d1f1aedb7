"""Two single statements that PostgreSQL would run one after the other must not deadlock across nodes."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster

STATEMENTS = [
    "REFRESH MATERIALIZED VIEW totals",
    "REFRESH MATERIALIZED VIEW CONCURRENTLY totals",
    "CREATE TABLE events_{number} PARTITION OF events FOR VALUES IN ({number})",
    "CREATE TABLE lines_{number} (order_id int REFERENCES orders)",
]


def list_errors(cluster: Cluster, statement: str, compute_indexes: list[int]) -> list[str | None]:
    cluster.query(
        """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
           CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 300);
           CREATE MATERIALIZED VIEW totals AS TABLE orders; CREATE UNIQUE INDEX ON totals (id);
           CREATE TABLE events (day int) PARTITION BY LIST (day)"""
    )

    def run_statements(client_index: int) -> list[str | None]:
        sqlstates = []
        with cluster.connect_postgres(compute_indexes[client_index]) as connection:
            for number in range(100 * client_index, 100 * client_index + 8):
                try:
                    connection.execute(statement.format(number=number))
                except psycopg.Error as error:
                    sqlstates.append(error.sqlstate)
        return sqlstates

    with ThreadPoolExecutor() as pool:
        return [sqlstate for sqlstates in pool.map(run_statements, (0, 1)) for sqlstate in sqlstates]


@pytest.mark.parametrize("statement", STATEMENTS)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_statements_queue_across_nodes(shared_cluster: Cluster, statement: str):
    assert list_errors(shared_cluster, statement, [0, 1]) == []


def test_statements_queue_across_nodes_control(shared_cluster: Cluster):
    for statement in STATEMENTS:
        assert list_errors(shared_cluster, statement, [0, 0]) == []
