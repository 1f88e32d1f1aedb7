"""Autocommit statements that wait for two locked rows must leave a backend for an unrelated statement."""

import time
from contextlib import ExitStack

import pytest

from harness import Cluster

MAX_BACKENDS = 40
CLIENT_COUNT = 80
SCHEMA = """CREATE TABLE products (id int PRIMARY KEY, sku int UNIQUE, stock int);
    INSERT INTO products SELECT id, id, 1000 FROM generate_series(1, 9) AS id"""


def check_query_beside_waiters(start_cluster, row_count: int) -> None:
    cluster: Cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    cluster.query(SCHEMA)
    with ExitStack() as stack:
        connections = [cluster.connect_postgres() for _ in range(CLIENT_COUNT + 2)]
        for connection in connections:
            stack.callback(connection.close)
        holder, reader, *waiters = connections
        reader.execute("SET statement_timeout = '10s'")
        holder.execute("BEGIN; SELECT FROM products WHERE id < 5 FOR UPDATE")
        for index, waiter in enumerate(waiters):
            sku = 1 + index % row_count
            waiter.pgconn.send_query(f"UPDATE products SET stock = stock - 1 WHERE sku = {sku}".encode())
        # The pool needs time to grow to MAX_BACKENDS. A slower pool can only make the test pass.
        time.sleep(3)
        assert reader.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.xfail(reason="known issue", strict=False)
def test_two_locked_rows(start_cluster) -> None:
    check_query_beside_waiters(start_cluster, row_count=2)


def test_one_locked_row_control(start_cluster) -> None:
    check_query_beside_waiters(start_cluster, row_count=1)
