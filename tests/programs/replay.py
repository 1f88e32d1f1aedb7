"""Executes a history's requests on stock PostgreSQL, from breakpoint to breakpoint, in an order that a caller picks."""

from dataclasses import dataclass, field, replace
from enum import Enum, IntEnum, auto
from pathlib import Path

from psycopg.conninfo import make_conninfo

from harness.polling import wait_for_readable
from harness.wire import build_query
from programs.model import Program, Request, Session, Statement, render_sql
from programs.schema import format_schema_creation
from programs.wire import Connection, encode_request

EVENT_PREFIX = "N 00000 replay "
BREAKPOINT_STATEMENT = Statement("DO $$ BEGIN PERFORM replay.wait_for_controller('request'); END $$")
# A schedule with a deadlock is abandoned, so the detector must not choose a victim.
OPTIONS = "-c search_path=program -c deadlock_timeout=1h -c enable_seqscan=off -c enable_bitmapscan=off"
# A sort would put all row breakpoints before the first lock.
OPTIONS += " -c enable_sort=off"
RESET_SESSION_SQL = "RESET ROLE; RESET ALL; DEALLOCATE ALL; DISCARD TEMP; DISCARD SEQUENCES"
POLL_INTERVAL_SECONDS = 0.001
# Autovacuum is off, because its locks would block the programs.
EXECUTIONS_PER_VACUUM = 200


class Flag(IntEnum):
    """The advisory locks that replay.sql tests."""

    RAISE_SERIALIZATION_FAILURE = 2
    REPORT_CONFLICT = 3
    BREAK_AT_ROWS = 4


class Status(Enum):
    IDLE = auto()
    AT_BREAKPOINT = auto()
    # After `Replay.wait_for_backends`, a running backend is blocked by another.
    RUNNING = auto()


@dataclass
class Backend:
    connection: Connection
    status: Status = Status.IDLE
    # The advisory lock, 0 or 1, that the backend waits for at its next breakpoint.
    resume_flag: int = 0
    breakpoint_kind: str = ""
    breakpoint_detail: str = ""
    request: Request = field(default_factory=lambda: Request(()))
    reply: list[str] = field(default_factory=list)
    # A hash of all that the backend has returned and written, and of the commits that its lasting snapshots include.
    digest: int = 0
    # The commits that the snapshot of the current statement includes.
    statement_snapshot: tuple[int, ...] = ()
    has_written: bool = False
    # The digest at the end of the last transaction that wrote.
    commit_digest: int = 0

    def end_transaction(self) -> None:
        if self.has_written:
            self.commit_digest = self.digest
        self.has_written = False


def add_breakpoints(request: Request, is_in_block: bool) -> Request:
    """Adds a breakpoint between the statements, and before an implicit commit."""
    statements: list[Statement] = []
    for index, statement in enumerate(request.statements):
        statements.append(statement)
        is_last = index == len(request.statements) - 1
        # A second statement would create the transaction block that these require.
        requires_block = statement.sql.startswith(("DECLARE", "LOCK"))
        if statement.allows_breakpoint and not (is_last and (is_in_block or requires_block)):
            statements.append(BREAKPOINT_STATEMENT)
    return replace(request, statements=tuple(statements))


class Replay:
    def __init__(self, url: str, database: str) -> None:
        """Creates `database`, which isolates this instance's advisory locks."""
        administrator = Connection(url)
        administrator.run_query(f"CREATE DATABASE {database}")
        administrator.close()
        self.url = make_conninfo(url, dbname=database, options=OPTIONS)
        self.controller = Connection(self.url)
        self.controller.run_query(Path(__file__).with_suffix(".sql").read_text())
        self.connections: list[Connection] = []
        self.backends: list[Backend] = []
        self.schema_sql = ""
        self.execution_count = 0
        self.routines: set[str] = set()

    def install_program(self, schema_sql: str, program: Program) -> None:
        if schema_sql != self.schema_sql:
            self.controller.run_query(render_sql(format_schema_creation("program", schema_sql), is_replay=True))
            self.routines.clear()
        self.schema_sql = "" if program.has_ddl else schema_sql
        if self.routines != set(program.routines):
            sql = ";".join(routine.replace("CREATE", "CREATE OR REPLACE", 1) for routine in program.routines)
            self.controller.run_query(render_sql(sql, is_replay=True))
            self.routines = set(program.routines)

    def restart_program(self, schema_sql: str, program: Program, sessions: list[Session], breaks_at_rows: bool) -> None:
        self.abort_backends(self.backends)
        self.execution_count += 1
        if self.execution_count % EXECUTIONS_PER_VACUUM == 0:
            self.controller.run_query("VACUUM")
            # A backend keeps the plans of dropped functions, and scans them at each invalidation.
            while self.connections:
                self.connections.pop().close()
        self.install_program(schema_sql, program)
        self.connections += [Connection(self.url) for _ in sessions[len(self.connections) :]]
        self.backends = [Backend(connection) for connection in self.connections[: len(sessions)]]
        self.controller.run_query(f"SELECT pg_advisory_unlock_all(); {program.initial_rows_sql}")
        for backend, session in zip(self.backends, sessions, strict=True):
            setup = (encode_request(request, is_replay=True) for request in session.setup)
            backend.connection.run_requests(build_query(RESET_SESSION_SQL), *setup)
        flags = (0, Flag.BREAK_AT_ROWS) if breaks_at_rows else (0,)
        locks = [f"pg_advisory_lock({backend.connection.pid}, {flag})" for backend in self.backends for flag in flags]
        self.controller.run_query(f"SELECT {', '.join(locks)}")

    def abort_backends(self, backends: list[Backend]) -> None:
        """Cancels the backends' requests, rolls their transactions back and releases their locks."""
        while active := {backend.connection: backend for backend in backends if backend.status != Status.IDLE}:
            self.controller.run_query("SELECT " + ", ".join(f"pg_cancel_backend({item.pid})" for item in active))
            while active and (readable := wait_for_readable(active, 0.05)):
                for connection in readable:
                    if any(message[0] == "Z" for message in connection.receive_messages()):
                        active.pop(connection).status = Status.IDLE
        for backend in backends:
            backend.connection.run_query("ROLLBACK; SELECT pg_advisory_unlock_all()")

    def get_commit_digests(self) -> tuple[int, ...]:
        return tuple(backend.commit_digest for backend in self.backends)

    def start_request(self, backend: Backend, request: Request) -> None:
        assert backend.status == Status.IDLE
        backend.request = add_breakpoints(request, backend.connection.transaction_status != "I")
        backend.reply = []
        backend.breakpoint_kind = ""
        backend.statement_snapshot = self.get_commit_digests()
        backend.status = Status.RUNNING
        backend.connection.socket.sendall(encode_request(backend.request, is_replay=True))
        self.wait_for_backends()

    def resume_backend(self, backend: Backend, flag: Flag | None = None) -> None:
        assert backend.status == Status.AT_BREAKPOINT
        pid = backend.connection.pid
        if flag:
            self.controller.run_query(f"SELECT pg_advisory_lock({pid}, {flag})")
        backend.statement_snapshot = backend.statement_snapshot or self.get_commit_digests()
        if backend.breakpoint_kind == "lock":
            # No message shows whether this row is skipped, which depends on the other backends.
            backend.statement_snapshot += (flag or 0, *(other.digest for other in self.backends))
        backend.status = Status.RUNNING
        unlock = f"pg_advisory_unlock({pid}, {backend.resume_flag})"
        backend.resume_flag ^= 1
        self.controller.run_query(f"SELECT pg_advisory_lock({pid}, {backend.resume_flag}), {unlock}")
        self.wait_for_backends()
        if flag:
            self.controller.run_query(f"SELECT pg_advisory_unlock({pid}, {flag})")

    def wait_for_backends(self) -> None:
        """Returns when every backend is idle, at a breakpoint, or blocked by another backend."""
        while running := {backend.connection: backend for backend in self.backends if backend.status == Status.RUNNING}:
            readable = wait_for_readable(running, POLL_INTERVAL_SECONDS)
            if not readable:
                # Each backend is tested twice, because one can wake another just before it blocks.
                tests = [f"NOT pg_blocking_pids({item.pid}) <@ ARRAY[{self.controller.pid}]" for item in running] * 2
                is_blocked = self.controller.run_query(f"SELECT {' AND '.join(tests)}") == ["t"]
                if is_blocked and not wait_for_readable(running, 0):
                    return
            for connection in readable:
                for message in connection.receive_messages():
                    self.handle_message(running[connection], message)

    def handle_message(self, backend: Backend, message: str) -> None:
        is_time_dependent = any(statement.is_time_dependent for statement in backend.request.statements)
        has_snapshot = is_time_dependent or message == EVENT_PREFIX + "snapshot"
        backend.digest = hash(
            (backend.digest, message, has_snapshot and (backend.statement_snapshot, self.get_commit_digests()))
        )
        if message.startswith(EVENT_PREFIX):
            kind, _, detail = message.removeprefix(EVENT_PREFIX).partition(" ")
            self.handle_event(backend, kind, detail)
        elif backend.breakpoint_kind == "request" and message == "C DO":
            backend.breakpoint_kind = ""
        else:
            is_commit_error = backend.breakpoint_kind == "request" and message[0] == "E"
            if is_commit_error and not backend.request.is_extended:
                # The simple protocol commits before it completes the last statement.
                backend.reply.pop()
            backend.reply.append(message)
            backend.has_written |= is_time_dependent
            if message[0] == "Z":
                backend.status = Status.IDLE
                backend.statement_snapshot = ()
            if message == "Z I":
                backend.end_transaction()

    def handle_event(self, backend: Backend, kind: str, detail: str) -> None:
        if kind == "write":
            backend.has_written = True
        elif kind == "end":
            backend.end_transaction()
        elif kind != "snapshot":
            backend.status = Status.AT_BREAKPOINT
            backend.breakpoint_kind = kind
            backend.breakpoint_detail = detail
            # A trace without a label is a trigger's, whose outer statement still has its snapshot.
            if kind == "request" or (kind == "statement" and detail.startswith("#")):
                backend.statement_snapshot = ()
            if kind == "request" and backend.request.is_extended:
                # ParseComplete, BindComplete and NoData of BREAKPOINT_STATEMENT.
                del backend.reply[-3:]
