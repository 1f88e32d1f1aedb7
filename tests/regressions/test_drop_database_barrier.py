"""DROP DATABASE must not stall a compute node on which a session of another database waits for a row lock."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster


def check_node_serves(cluster: Cluster, has_waiter: bool) -> None:
    cluster.query("CREATE DATABASE scratch")
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, state text); INSERT INTO orders VALUES (1, 'new')")
    cluster.query("CREATE TABLE customers AS SELECT 1 AS id")
    with (
        ThreadPoolExecutor() as pool,
        cluster.connect_postgres(1) as waiter,
        cluster.connect_postgres(1) as holder,
        cluster.connect_postgres(1) as reader,
    ):
        holder.execute("BEGIN; SELECT FROM orders FOR UPDATE")
        waiter.execute("SET statement_timeout = '40s'; BEGIN")
        update = pool.submit(waiter.execute, "UPDATE orders SET state = 'paid' WHERE id = 1") if has_waiter else None
        time.sleep(1)
        cluster.query("DROP DATABASE scratch", compute_index=0)
        reader.execute("SET statement_timeout = '15s'")
        try:
            assert reader.execute("TABLE customers").fetchall() == [(1,)]
        finally:
            holder.execute("ROLLBACK")
            if update:
                update.exception(60)


def test_drop_database_beside_row_lock_wait(cluster: Cluster):
    check_node_serves(cluster, has_waiter=True)


def test_drop_database_beside_row_lock_wait_control(cluster: Cluster):
    check_node_serves(cluster, has_waiter=False)
