"""Any statement of a slot's creator ends the export of its snapshot, so later index builds do not wait for it."""

from contextlib import suppress

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.stock_postgres import run_stock_postgres

HOLDERS_QUERY = "SELECT FROM pg_stat_activity WHERE usename = 'pg_waterline_peer' AND state = 'idle in transaction'"
STATEMENTS = {
    "query": "SELECT 1",
    "write": "DELETE FROM orders",
    "syntax_error": "SELECT (",
    "command_control": "IDENTIFY_SYSTEM",
}


def build_index_after_statement(url: str, statement: str) -> None:
    with (
        psycopg.connect(url, autocommit=True) as builder,
        psycopg.connect(url, autocommit=True, replication="database") as sender,
    ):
        builder.execute("DROP TABLE IF EXISTS orders; CREATE TABLE orders AS SELECT 1 AS id")
        sender.execute(f"CREATE_REPLICATION_SLOT copy_{sender.info.backend_pid} TEMPORARY LOGICAL pgoutput".encode())
        with suppress(psycopg.errors.SyntaxError):
            sender.execute(statement.encode())
        builder.execute("SET statement_timeout = '60s'")
        builder.execute("CREATE INDEX CONCURRENTLY by_id ON orders (id)")
        wait_until(lambda: not builder.execute(HOLDERS_QUERY).rowcount, "the end of the snapshot's session")


@pytest.mark.parametrize("statement", STATEMENTS.values(), ids=list(STATEMENTS))
def test_index_is_built_after_next_statement(shared_cluster: Cluster, statement: str) -> None:
    build_index_after_statement(shared_cluster.get_postgres_url(), statement)


def test_stock_postgres_control() -> None:
    with run_stock_postgres("wal_level=logical") as url:
        build_index_after_statement(url, "SELECT 1")
