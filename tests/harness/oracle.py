"""Runs each statement on Waterline and on a stock PostgreSQL server, and compares the outcomes."""

import re
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass, field

import psycopg

from harness.cluster import Cluster
from harness.engines import Row
from harness.stock_postgres import run_stock_postgres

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


def run_copy(connection: psycopg.Connection[Row], sql: str) -> Outcome:
    """The lines of `sql` after the first are the input of COPY FROM STDIN."""
    statement, *lines = sql.split("\n")
    with connection.cursor() as cursor:
        with cursor.copy(statement.encode()) as copy:
            for line in lines:
                copy.write(f"{line.lstrip()}\n")
            rows: list[TextRow] = [] if lines else [(bytes(line),) for line in copy]
        return Outcome(status=f"COPY {cursor.rowcount}", rows=sorted(rows))


def run_statement(connection: psycopg.Connection[Row], sql: str) -> Outcome:
    try:
        if re.match(r"COPY .* STD(IN|OUT)", sql):
            return run_copy(connection, sql)
        cursor = connection.execute(sql.encode())
    except psycopg.Error as error:
        # A limit of the node ends the session, which its next statement then shows.
        if connection.broken and error.sqlstate not in ("40001", "53300", "58000"):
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
    def __init__(self, heap: psycopg.Connection[Row], nodes: list[psycopg.Connection[Row]]) -> None:
        self.heap, self.nodes, self.stored = heap, nodes, nodes[0]
        self.schema = f"schema_{uuid.uuid4().hex}"
        for connection in [self.heap, self.stored]:
            connection.execute(f"CREATE SCHEMA {self.schema}".encode())
        for connection in [self.heap, *nodes]:
            connection.execute(f"SET search_path = {self.schema}".encode())

    @classmethod
    @contextmanager
    def connect(cls, cluster: Cluster) -> Iterator["Oracle"]:
        with run_stock_postgres() as url, ExitStack() as stack:
            indexes = range(len(cluster.get_node_names("compute")))
            nodes = [stack.enter_context(closing(cluster.connect_postgres(index))) for index in indexes]
            yield cls(stack.enter_context(closing(psycopg.connect(url, autocommit=True))), nodes)

    def run_on_both(self, sql: str) -> tuple[Outcome, Outcome]:
        """Returns the outcomes on `self.stored`, which is one of `self.nodes`, and on the stock server."""
        return run_statement(self.stored, sql), run_statement(self.heap, sql)

    def check_statements(self, *statements: str) -> None:
        for statement in statements:
            actual, expected = self.run_on_both(statement)
            assert actual == expected, f"{statement}\n  actual:   {actual!s:.600}\n  expected: {expected!s:.600}"
            # Class 42 means that the statement itself is wrong.
            assert not (expected.sqlstate or "").startswith("42"), expected.message

    def check_on_all_nodes(self, query: str) -> None:
        expected = run_statement(self.heap, query)
        for connection in self.nodes:
            assert run_statement(connection, query) == expected, query
