"""The log can fence a session before its node's catalog lease has expired, so the node's removal waits for that."""

import time

import psycopg

from harness import wait_until
from harness.network import create_network

# Shorter than the lease of 500 ms, like the silence after which a blocking node that refuses connections is fenced.
SESSION_TIMEOUT_MS = 200
# A fence takes a log entry.
FENCE_DELAY_MS = 40
SETTINGS = {"settings.session_timeout_ms": SESSION_TIMEOUT_MS, "settings.retry_timeout_ms": 2000}


def execute_with_retries(connection, sql: str) -> None:
    """A busy machine causes further fences."""
    wait_until(lambda: connection.execute(sql), sql, ignored_errors=(psycopg.OperationalError,))


def test_a_fenced_node_does_not_run_a_replaced_function(start_cluster):
    cluster = start_cluster(SETTINGS)
    definition = "CREATE OR REPLACE FUNCTION get_version() RETURNS int LANGUAGE sql RETURN {}"
    with (
        create_network(cluster) as network,
        cluster.connect_postgres(0) as writer,
        # A speculation would be validated by the log, whatever the lease.
        cluster.connect_postgres(1, options="-c waterline.enable_speculation=off") as reader,
    ):
        for _ in range(3):
            execute_with_retries(writer, definition.format(1))
            execute_with_retries(reader, "SELECT get_version()")
        # The node keeps its clients, but reaches no other node, and refuses the connections of compute-0.
        network.proxies["compute-1"].kill()
        time.sleep((SESSION_TIMEOUT_MS + FENCE_DELAY_MS) / 1000)
        execute_with_retries(writer, definition.format(2))
        try:
            rows = reader.execute("SELECT get_version()").fetchall()
        except psycopg.OperationalError as error:
            assert error.sqlstate in ("40001", "58000")
        else:
            assert rows == [(2,)]
