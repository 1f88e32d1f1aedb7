"""A statement on a shard whose replicas are silent fails after `retry_timeout_ms`, also if that is short."""

import psycopg
import pytest

from harness import wait_until
from harness.oracle import run_statement

STATEMENT_TIMEOUT_SECONDS = 60


@pytest.mark.timeout(300, func_only=True)
def test_silent_page_servers(start_cluster) -> None:
    cluster = start_cluster({"settings.retry_timeout_ms": 2000}, computes=1)
    # The short timeout also applies to this statement.
    schema = "CREATE TABLE IF NOT EXISTS orders AS SELECT generate_series(1, 100) AS id"
    wait_until(lambda: cluster.query(schema) is not None, "the table", 60, ignored_errors=(psycopg.Error,))
    names = cluster.get_node_names("pageserver")
    with cluster.connect_postgres() as connection:
        connection.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT_SECONDS}s'".encode())
        cluster.pause_node(*names)
        try:
            assert run_statement(connection, "SELECT count(*) FROM orders").sqlstate == "58000"
        finally:
            cluster.resume_node(*names)
