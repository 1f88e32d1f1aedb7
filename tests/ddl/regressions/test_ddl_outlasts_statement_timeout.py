"""`statement_timeout` ends DDL outside any savepoint while the page servers are down."""

import time

import psycopg
import pytest

from harness import Cluster

MAX_STATEMENT_SECONDS = 10


def measure_failed_statement(cluster: Cluster, statement: str) -> float:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 0)")
    with cluster.connect_postgres() as connection:
        connection.execute("SET statement_timeout = '1s'")
        cluster.kill_node(*cluster.get_node_names("pageserver"))
        start_time = time.monotonic()
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(statement)
        return time.monotonic() - start_time


def test_ddl_ends_at_its_timeout(cluster: Cluster):
    assert measure_failed_statement(cluster, "ALTER TABLE orders ADD note text") < MAX_STATEMENT_SECONDS


def test_update_ends_at_its_timeout_control(cluster: Cluster):
    assert measure_failed_statement(cluster, "UPDATE orders SET amount = 1") < MAX_STATEMENT_SECONDS
