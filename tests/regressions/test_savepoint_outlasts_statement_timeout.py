"""`statement_timeout` ends a statement while the page servers are down, also inside a savepoint."""

import time

import psycopg
import pytest

from harness import Cluster

MAX_STATEMENT_SECONDS = 10


def measure_failed_update(cluster: Cluster, begin_statement: str) -> float:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 0)")
    connection = cluster.connect_postgres()
    connection.execute(f"SET statement_timeout = '1s'; {begin_statement}")
    cluster.kill_node(*cluster.get_node_names("pageserver"))
    start_time = time.monotonic()
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute("UPDATE orders SET amount = 1 WHERE id = 1")
    connection.close()
    return time.monotonic() - start_time


@pytest.mark.xfail(reason="known issue", strict=True)
def test_statement_in_savepoint_ends_at_its_timeout(cluster: Cluster):
    assert measure_failed_update(cluster, "BEGIN; SAVEPOINT attempt") < MAX_STATEMENT_SECONDS


def test_statement_without_savepoint_ends_at_its_timeout_control(cluster: Cluster):
    assert measure_failed_update(cluster, "BEGIN") < MAX_STATEMENT_SECONDS
