"""Runs programs on the system under test, and records what the clients send and receive."""

import select
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from harness.wire import FLUSH, SYNC, build_query
from programs.model import Barrier, ConnectionHistory, Operation, Program, Request, Session, Statement, Step
from programs.schema import CACHE_WARMING_SQL, FINAL_QUERIES
from programs.wire import Connection, RequestError, encode_request

REPLY_TIMEOUT_SECONDS = 90
BARRIER_TIMEOUT_SECONDS = 0.3
MAX_SETUP_ATTEMPTS = 20
FINAL_REQUEST = Request(tuple(Statement(sql, allows_breakpoint=False) for sql in FINAL_QUERIES))


def run_with_retries(connection: Connection, request: bytes) -> None:
    """Runs a request outside the history, which the DDL of other programs can fail with 40001."""
    for attempt in range(1, MAX_SETUP_ATTEMPTS + 1):
        try:
            connection.run_requests(request)
            return
        except RequestError as error:
            if error.args[0] != "40001" or attempt == MAX_SETUP_ATTEMPTS:
                raise


def can_flush(requests: tuple[Request, ...]) -> bool:
    """Only a Sync reports a changed transaction status or parameter."""
    needs_sync = any(item.sql.startswith(("COMMIT", "ROLLBACK", "SET", "RESET")) for item in requests[0].statements)
    return len(requests) == 1 and requests[0].is_extended and not needs_sync


@dataclass
class Client:
    history: ConnectionHistory
    # None while the client's node is down.
    connection: Connection | None
    queued_steps: list[Step] = field(default_factory=list)
    pending_operations: list[Operation] = field(default_factory=list)
    messages: list[str] = field(default_factory=list)
    # The pending request ends with a Flush.
    is_flushed: bool = False

    def send_next_step(self) -> None:
        if self.connection and self.queued_steps and not self.pending_operations:
            step = self.queued_steps.pop(0)
            requests = step.requests
            data = b"".join(map(encode_request, requests))
            self.is_flushed = self.connection.transaction_status == "T" and step.prefers_flush and can_flush(requests)
            if self.is_flushed:
                data = data.removesuffix(SYNC) + FLUSH
            self.pending_operations = [Operation(request, time.monotonic()) for request in requests]
            self.history.operations += self.pending_operations
            try:
                self.connection.socket.sendall(data)
            except ConnectionError:
                self.record_disconnection()

    def receive_replies(self) -> None:
        assert self.connection
        try:
            messages = self.connection.receive_messages()
            if self.is_flushed:
                messages += self.end_flushed_request(messages)
        except ConnectionError:
            self.record_disconnection()
            return
        for message in messages:
            self.messages.append(message)
            if message[0] == "Z":
                operation = self.pending_operations.pop(0)
                operation.end_time = time.monotonic()
                operation.reply = self.messages
                if any(message[0] == "E" for message in self.messages):
                    operation.error_text = self.connection.last_error
                self.messages = []
        self.send_next_step()

    def end_flushed_request(self, new_messages: list[str]) -> list[str]:
        """Returns the ReadyForQuery that a Sync would have given by now. After an error only a Sync can give it."""
        assert self.connection
        kinds = [message[0] for message in self.messages + new_messages]
        is_complete = sum(kind in "Cs" for kind in kinds) == len(self.pending_operations[0].request.statements)
        self.is_flushed = not is_complete and "E" not in kinds
        if "E" in kinds:
            self.connection.socket.sendall(SYNC)
        return ["Z T"] if is_complete else []

    def record_disconnection(self) -> None:
        assert self.connection
        self.history.operations.append(Operation(Request(()), time.monotonic(), error_text=self.connection.last_error))
        self.connection.close()
        self.connection = None
        self.pending_operations = []


class Recorder:
    """Runs one program at a time in one schema, and reuses the connections."""

    def __init__(self, urls: list[str], wait_at_barrier: Callable[[], object], fault_seconds: float) -> None:
        self.urls = urls
        self.fault_seconds = fault_seconds
        self.wait_at_barrier = wait_at_barrier
        self.idle_connections: list[list[Connection]] = [[] for _ in urls]
        self.clients: list[Client] = []
        self.histories: list[ConnectionHistory] = []

    def close(self) -> None:
        self.release_clients()
        for connections in self.idle_connections:
            while connections:
                connections.pop().close()

    def release_clients(self) -> None:
        for client in self.clients:
            if client.connection:
                self.idle_connections[client.history.session.node_index].append(client.connection)
        self.clients = []

    def acquire_connection(self, node_index: int) -> Connection:
        if not self.idle_connections[node_index]:
            return Connection(self.urls[node_index])
        connection = self.idle_connections[node_index].pop()
        run_with_retries(connection, build_query("DISCARD ALL"))
        return connection

    def run_setup(self, sql: str, node_index: int = 0) -> None:
        connection = self.acquire_connection(node_index)
        self.idle_connections[node_index].append(connection)
        run_with_retries(connection, build_query(sql))

    def create_client(self, session: Session) -> Client:
        connection = self.acquire_connection(session.node_index)
        for request in session.setup:
            run_with_retries(connection, encode_request(request))
        if session.warms_cache:
            run_with_retries(connection, build_query(CACHE_WARMING_SQL))
        self.histories.append(ConnectionHistory(session))
        return Client(self.histories[-1], connection)

    def reconnect_clients(self) -> None:
        """Omits the sessions' setup, which could wait for a lock of the running program."""
        for index, client in enumerate(self.clients):
            if not client.connection:
                self.clients[index] = self.create_client(Session(client.history.session.node_index))
                self.clients[index].queued_steps = client.queued_steps
                self.clients[index].send_next_step()

    def wait_for_replies(self, clients: list[Client], timeout_seconds: float) -> bool:
        """Serves all clients until `clients` are idle, and returns false after `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            poller = select.poll()
            connected = {client.connection.fileno(): client for client in self.clients if client.connection}
            for descriptor in connected:
                poller.register(descriptor, select.POLLIN)
            is_idle = not any(client.pending_operations for client in clients)
            events = poller.poll(0 if is_idle else max(0, deadline - time.monotonic()) * 1000)
            if not events:
                return is_idle
            for descriptor, _ in events:
                connected[descriptor].receive_replies()

    def run_step(self, step: Step) -> None:
        client = self.clients[step.session_index]
        client.queued_steps.append(step)
        client.send_next_step()
        self.wait_for_replies([client], step.timeout_seconds)

    def finish_requests(self) -> None:
        if not self.wait_for_replies(self.clients, REPLY_TIMEOUT_SECONDS):
            raise TimeoutError(f"a request has no reply after {REPLY_TIMEOUT_SECONDS} s")

    def record_program(self, program: Program) -> list[ConnectionHistory]:
        self.histories = []
        self.run_setup(program.initial_rows_sql, program.sessions[0].node_index)
        for session in program.sessions:
            self.clients.append(self.create_client(session))
        for step in program.steps:
            if isinstance(step, Step):
                self.run_step(step)
                continue
            self.wait_for_replies(
                self.clients, BARRIER_TIMEOUT_SECONDS + self.fault_seconds * (step == Barrier.END_FAULT)
            )
            self.wait_at_barrier()
            self.wait_for_replies([], 0)
            if step == Barrier.END_FAULT:
                self.reconnect_clients()
        self.finish_requests()
        self.clients.append(self.create_client(Session(program.sessions[-1].node_index)))
        for _ in range(MAX_SETUP_ATTEMPTS):
            self.run_step(Step(len(program.sessions), (FINAL_REQUEST,), 0))
            self.finish_requests()
            if "E 40001" not in (self.histories[-1].operations[-1].reply or []):
                break
        self.release_clients()
        return self.histories
