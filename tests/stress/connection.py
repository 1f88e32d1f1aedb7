"""A libpq connection on asyncio, with a fraction of the overhead of psycopg's cursors."""

import asyncio
import itertools
import re
from collections.abc import Sequence
from typing import Self

import psycopg
from psycopg import pq

from harness.cluster import KEEPALIVES

CONNECT_TIMEOUT_SECONDS = 10
CONNECTION_FAILURE = "08006"
# These end the session at a limit of its node, and still promise that nothing was committed.
LIMIT_SQLSTATES = (b"40001", b"53300", b"58000")


class StatementError(Exception):
    def __init__(self, sqlstate: str, message: str) -> None:
        super().__init__(message)
        self.sqlstate = sqlstate

    def is_outcome_unknown(self) -> bool:
        return self.sqlstate.startswith(("08", "57P"))


class Connection:
    def __init__(self, connection: psycopg.AsyncConnection, is_prepared: bool) -> None:
        self.connection, self.libpq, self.is_prepared = connection, connection.pgconn, is_prepared
        self.loop, self.socket = asyncio.get_running_loop(), connection.pgconn.socket
        self.statement_names: dict[str, bytes] = {}
        self.statement_numbers = itertools.count()
        self.reply: asyncio.Future[pq.abc.PGresult | None] = self.loop.create_future()
        self.result: pq.abc.PGresult | None = None
        self.loop.add_reader(self.socket, self.receive_results)

    @classmethod
    async def connect(cls, url: str, is_prepared: bool) -> Self:
        """If `is_prepared` is false, statements use the simple query protocol."""
        parameters = psycopg.conninfo.make_conninfo(url, connect_timeout=CONNECT_TIMEOUT_SECONDS, **KEEPALIVES)
        return cls(await psycopg.AsyncConnection.connect(parameters), is_prepared)

    def is_open(self) -> bool:
        return self.libpq.status == pq.ConnStatus.OK

    def is_in_transaction(self) -> bool:
        return self.libpq.transaction_status in (pq.TransactionStatus.INTRANS, pq.TransactionStatus.INERROR)

    def close(self) -> None:
        if self.socket >= 0:
            self.loop.remove_reader(self.socket)
            self.socket = -1
        self.libpq.finish()

    def receive_results(self) -> None:
        try:
            self.libpq.consume_input()
            while not self.libpq.is_busy():
                if (result := self.libpq.get_result()) is None:
                    break
                # The commit of a single statement can fail after its rows were sent.
                if self.result is None or self.result.status != pq.ExecStatus.FATAL_ERROR:
                    self.result = result
            else:
                return
        except psycopg.OperationalError:
            self.close()
        if not self.is_open():
            self.close()
            if self.result is not None and self.result.error_field(pq.DiagnosticField.SQLSTATE) not in LIMIT_SQLSTATES:
                self.result = None
        if not self.reply.done():
            self.reply.set_result(self.result)

    async def wait_for_result(self) -> pq.abc.PGresult:
        """A result counts only once ReadyForQuery has followed it, or if it has one of `LIMIT_SQLSTATES`."""
        self.result, self.reply = None, self.loop.create_future()
        if (result := await self.reply) is None:
            raise StatementError(CONNECTION_FAILURE, "the connection was lost")
        if result.status == pq.ExecStatus.FATAL_ERROR:
            sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
            message = result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY) or result.error_message
            raise StatementError(sqlstate.decode() if sqlstate else CONNECTION_FAILURE, message.decode())
        return result

    async def execute(self, sql: str, parameters: Sequence[int] = ()) -> pq.abc.PGresult:
        try:
            if self.is_prepared and parameters:
                if (name := self.statement_names.get(sql)) is None:
                    # A statement timeout may fail the request after PostgreSQL has stored the prepared statement.
                    name = b"statement_%d" % next(self.statement_numbers)
                    self.libpq.send_prepare(name, sql.encode())
                    await self.wait_for_result()
                    self.statement_names[sql] = name
                self.libpq.send_query_prepared(name, [b"%d" % value for value in parameters])
            else:
                self.libpq.send_query(re.sub(r"\$(\d)", lambda match: str(parameters[int(match[1]) - 1]), sql).encode())
        except psycopg.OperationalError as error:
            self.close()
            raise StatementError(CONNECTION_FAILURE, str(error)) from error
        return await self.wait_for_result()
