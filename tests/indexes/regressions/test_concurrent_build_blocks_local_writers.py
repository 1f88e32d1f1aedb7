"""A concurrent index build must not block new writers for as long as another writer's transaction stays open.

One client thread writes on a second connection before it commits the first, as a nested transaction of an ORM does.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

STATEMENT_TIMEOUT_SECONDS = 30
TRANSACTION_COUNT = 4
STEP_SECONDS = 1


def list_sqlstates(builder_url: str, writer_url: str) -> list[str | None]:
    """Returns the errors of overlapping write transactions beside a build."""
    sqlstates = []
    with (
        psycopg.connect(builder_url, autocommit=True) as builder,
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(writer_url, autocommit=True) as older,
        psycopg.connect(writer_url, autocommit=True) as newer,
    ):
        builder.execute("DROP TABLE IF EXISTS orders; CREATE TABLE orders (id int PRIMARY KEY, total int)")
        for connection in (older, newer):
            connection.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT_SECONDS}s'".encode())
        older.execute("BEGIN; INSERT INTO orders VALUES (0)")
        build = executor.submit(builder.execute, "CREATE INDEX CONCURRENTLY ON orders (total)")
        for order_id in range(1, TRANSACTION_COUNT):
            time.sleep(STEP_SECONDS)
            try:
                newer.execute(f"BEGIN; INSERT INTO orders VALUES ({order_id})".encode())
            except psycopg.Error as error:
                sqlstates.append(error.sqlstate)
            older.execute("COMMIT")
            older, newer = newer, older
            if build.done():
                break
        older.execute("COMMIT")
        build.result()
    return sqlstates


def test_writers_on_node_of_build(shared_cluster: Cluster) -> None:
    assert list_sqlstates(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(0)) == []


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert list_sqlstates(url, url) == []
