"""Runs each statement on Waterline's tables and on PostgreSQL's heap, and compares the outcomes.

The heap's side is a session that creates temporary tables, which are ordinary heap tables with btree indexes.
"""

import re
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

import psycopg

from harness.cluster import Cluster
from harness.engines import Row

TextRow = tuple[bytes | None, ...]


@dataclass
class Outcome:
    """The command tag and the rows in text form, or the error."""

    status: str | None = None
    rows: list[TextRow] = field(default_factory=list)
    sqlstate: str | None = None
    message: str | None = None
    detail: str | None = None
    constraint_name: str | None = None


def run_statement(connection: psycopg.Connection[Row], sql: str) -> Outcome:
    try:
        cursor = connection.execute(sql.encode())
    except psycopg.Error as error:
        if connection.broken:
            raise
        diagnostic = error.diag
        return Outcome(
            sqlstate=error.sqlstate,
            message=diagnostic.message_primary,
            detail=diagnostic.message_detail,
            constraint_name=diagnostic.constraint_name,
        )
    result = cursor.pgresult
    assert result is not None
    rows = [tuple(result.get_value(row, column) for column in range(result.nfields)) for row in range(result.ntuples)]
    is_ordered = re.search(r"ORDER BY[^)]*$|^FETCH", sql) is not None
    return Outcome(status=cursor.statusmessage, rows=rows if is_ordered else sorted(rows, key=repr))


class Oracle:
    def __init__(self, cluster: Cluster, schema: str) -> None:
        self.heap = cluster.connect_postgres()
        self.stored = cluster.connect_postgres()
        self.stored.execute(f"CREATE SCHEMA {schema}".encode())
        self.stored.execute(f"SET search_path = {schema}".encode())
        self.heap.execute(f"SET search_path = pg_temp, {schema}".encode())
        self.other_nodes = [
            cluster.connect_postgres(index) for index in range(1, len(cluster.get_node_names("compute")))
        ]
        for connection in self.other_nodes:
            connection.execute(f"SET search_path = {schema}".encode())

    @classmethod
    @contextmanager
    def connect(cls, cluster: Cluster) -> Iterator["Oracle"]:
        oracle = cls(cluster, f"schema_{uuid.uuid4().hex}")
        try:
            yield oracle
        finally:
            for connection in [oracle.heap, oracle.stored, *oracle.other_nodes]:
                connection.close()

    def run_on_both(self, sql: str) -> tuple[Outcome, Outcome]:
        """Returns the outcomes in Waterline and in the heap. Functions and types are created once, for both."""
        if re.match(r"(CREATE|ALTER) (FUNCTION|TYPE|DOMAIN)", sql):
            self.stored.execute(sql.encode())
            return Outcome(), Outcome()
        return run_statement(self.stored, sql), run_statement(self.heap, sql)

    def check_on_other_nodes(self, query: str) -> None:
        expected = run_statement(self.heap, query)
        for connection in self.other_nodes:
            assert run_statement(connection, query) == expected, query
