"""Two statements with CONCURRENTLY that both succeed on one server must also succeed on two nodes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster
from harness.oracle import run_statement

ROUND_COUNT = 20
SCHEMA = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE orders (id int PRIMARY KEY, total int);
    CREATE INDEX by_total_0 ON orders (total); CREATE INDEX by_total_1 ON orders (total);
    CREATE TABLE events_0 (id int REFERENCES orders) PARTITION BY LIST (id);
    CREATE TABLE events_1 (id int REFERENCES orders) PARTITION BY LIST (id);
    CREATE TABLE partition_0 PARTITION OF events_0 FOR VALUES IN (1);
    CREATE TABLE partition_1 PARTITION OF events_1 FOR VALUES IN (1)"""
# Each node runs the statement with its own index.
STATEMENTS = [
    "DROP INDEX CONCURRENTLY by_total_{node}",
    "DROP INDEX CONCURRENTLY IF EXISTS by_total_0",
    "ALTER TABLE events_{node} DETACH PARTITION partition_{node} CONCURRENTLY",
]


@pytest.mark.parametrize("statement", STATEMENTS)
def test_statements_succeed_on_two_nodes(cluster: Cluster, statement: str):
    statements = [statement.format(node=compute_index) for compute_index in (0, 1)]
    with cluster.connect_postgres(0) as first, cluster.connect_postgres(1) as second, ThreadPoolExecutor() as executor:
        for _ in range(ROUND_COUNT):
            first.execute(SCHEMA)
            # The second node applies the schema now, so that both statements start together.
            second.execute("TABLE orders")
            outcomes = executor.map(run_statement, (first, second), statements)
            assert [outcome.sqlstate for outcome in outcomes] == [None, None]
