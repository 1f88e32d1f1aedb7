"""A SELECT at `waterline.read_lsn` writes and locks nothing, so it must not fail with 25006."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster


def read_past_under_table_lock(cluster: Cluster, restarts_reader: bool) -> object:
    """Returns the rows, or the SQLSTATE."""
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    lsn = cluster.get_current_lsn()
    with cluster.connect_postgres(0) as holder, ThreadPoolExecutor(1) as executor:
        holder.execute("BEGIN; LOCK TABLE orders")
        if restarts_reader:
            cluster.restart_node("compute-1")
        read = executor.submit(cluster.query, "SELECT id FROM orders", compute_index=1, at_lsn=lsn)
        time.sleep(2)
        holder.execute("ROLLBACK")
        try:
            return read.result()
        except psycopg.Error as error:
            return error.sqlstate


def test_past_read_on_a_restarted_node_is_no_write(cluster: Cluster):
    # A node that has missed the lock may fail its reader with 40001, after which a client tries again.
    assert read_past_under_table_lock(cluster, restarts_reader=True) in ([(1,)], "40001")


def test_past_read_without_a_restart_control(cluster: Cluster):
    assert read_past_under_table_lock(cluster, restarts_reader=False) == [(1,)]
