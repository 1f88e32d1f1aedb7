"""DDL that reaches a table only through CASCADE must wait for another node's DDL on that table, as on one node."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster
from harness.oracle import run_statement

STATEMENTS = ["TRUNCATE orders CASCADE", "TRUNCATE order_lines"]


def list_errors(cluster: Cluster, compute_indexes: list[int]) -> list[str]:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE order_lines (order_id int REFERENCES orders)")

    def run_statements(statement: str, compute_index: int) -> list[str | None]:
        with cluster.connect_postgres(compute_index) as connection:
            return [run_statement(connection, statement).sqlstate for _ in range(10)]

    with ThreadPoolExecutor() as pool:
        results = pool.map(run_statements, STATEMENTS, compute_indexes)
        return [sqlstate for sqlstates in results for sqlstate in sqlstates if sqlstate]


def test_cascade_queues_across_nodes(cluster: Cluster):
    assert list_errors(cluster, [0, 1]) == []


def test_cascade_queues_on_one_node_control(cluster: Cluster):
    assert list_errors(cluster, [0, 0]) == []
