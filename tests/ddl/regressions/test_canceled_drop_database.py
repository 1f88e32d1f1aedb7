"""After a DROP DATABASE that timed out, all compute nodes must agree on whether the database is usable."""

import contextlib
import time

import psycopg

from harness import Cluster


def read_orders(cluster: Cluster, compute_index: int) -> object:
    try:
        with cluster.connect_postgres(compute_index, "shop") as connection:
            return connection.execute("TABLE orders").fetchall()
    except psycopg.OperationalError:
        return "login refused"


def check_nodes_agree(cluster: Cluster, timeout_ms: int) -> None:
    cluster.query("CREATE DATABASE shop")
    cluster.run_psql("-c", "CREATE TABLE orders AS SELECT 1 AS id", database="shop")
    with cluster.connect_postgres(0) as administrator:
        administrator.execute(f"SET statement_timeout = {timeout_ms}")
        cluster.pause_node("compute-1")
        with contextlib.suppress(psycopg.OperationalError):
            administrator.execute("DROP DATABASE shop WITH (FORCE)")
        cluster.resume_node("compute-1")
    time.sleep(10)
    assert read_orders(cluster, 0) == read_orders(cluster, 1)


def test_drop_database_that_times_out(cluster: Cluster):
    check_nodes_agree(cluster, timeout_ms=2000)


def test_drop_database_that_times_out_control(cluster: Cluster):
    check_nodes_agree(cluster, timeout_ms=0)
