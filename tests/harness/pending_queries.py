"""Queries that are sent without waiting for their results, so that one thread can keep many clients blocked."""

from contextlib import ExitStack
from typing import Any

from psycopg.pq import DiagnosticField
from psycopg.pq.abc import PGconn

from harness.cluster import Cluster


def send_queries(stack: ExitStack, cluster: Cluster, sql: bytes, client_count: int, **parameters: Any) -> list[PGconn]:
    connections = [cluster.connect_postgres(**parameters) for _ in range(client_count)]
    for connection in connections:
        stack.callback(connection.close)
        connection.pgconn.send_query(sql)
    return [connection.pgconn for connection in connections]


def receive_outcome(connection: PGconn) -> bytes | None:
    """Returns the SQLSTATE of the query, or else its last value."""
    outcome = None
    while result := connection.get_result():
        outcome = result.error_field(DiagnosticField.SQLSTATE) or (
            result.get_value(0, 0) if result.ntuples else outcome
        )
    return outcome


def count_finished(connections: list[PGconn]) -> int:
    for connection in connections:
        connection.consume_input()
    return sum(not connection.is_busy() for connection in connections)
