"""REINDEX INDEX statements on different indexes of one table neither wait nor deadlock, as in PostgreSQL."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

INDEX_NAMES = ["orders_amount", "orders_code"]
ROUND_COUNT = 20
SCHEMA = """
    DROP TABLE IF EXISTS orders;
    CREATE TABLE orders (id int PRIMARY KEY, amount int, code int);
    INSERT INTO orders SELECT n, n, n FROM generate_series(1, 1000) AS n;
    CREATE INDEX orders_amount ON orders (amount); CREATE INDEX orders_code ON orders (code)
"""


def reindex_beside_open_reindex(url: str) -> str | None:
    with psycopg.connect(url, autocommit=True) as holder, psycopg.connect(url, autocommit=True) as other:
        holder.execute(SCHEMA)
        holder.execute("BEGIN; REINDEX INDEX orders_amount")
        other.execute("SET lock_timeout = '2s'")
        return run_statement(other, "REINDEX INDEX orders_code").sqlstate


def reindex_in_parallel(url: str) -> set[str | None]:
    def collect_sqlstates(index_name: str) -> set[str | None]:
        with psycopg.connect(url, autocommit=True) as connection:
            return {run_statement(connection, f"REINDEX INDEX {index_name}").sqlstate for _ in range(ROUND_COUNT)}

    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor() as executor:
        connection.execute(SCHEMA)
        return set().union(*executor.map(collect_sqlstates, INDEX_NAMES))


def test_reindex_does_not_wait_for_other_index(shared_cluster: Cluster):
    assert reindex_beside_open_reindex(shared_cluster.get_postgres_url()) is None


def test_parallel_reindex_does_not_deadlock(shared_cluster: Cluster):
    assert reindex_in_parallel(shared_cluster.get_postgres_url()) == {None}


def test_reindex_of_different_indexes_control():
    with run_stock_postgres() as url:
        assert reindex_beside_open_reindex(url) is None
        assert reindex_in_parallel(url) == {None}
