"""The open-loop load, on non-blocking libpq connections in one process."""

import argparse
import gc
import random
import selectors
import time
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from multiprocessing.connection import Connection as Pipe
from multiprocessing.synchronize import Event
from typing import Any

import psycopg
from psycopg import pq

from bench.failover.operation import (
    COMMIT_DELAY_SECONDS,
    ORDER_KINDS,
    Operation,
)
from bench.failover.schema import (
    CUSTOMER_COUNT,
    LOADED_ORDER_COUNT,
    PRODUCT_COUNT,
    STATEMENTS,
)

QUEUE_TIMEOUT_SECONDS = 10
CONNECT_TIMEOUT_SECONDS = 2
DRAIN_TIMEOUT_SECONDS = 45


@dataclass(eq=False)
class Connection:
    node_index: int
    handle: Any = None
    descriptor: int | None = None
    state: str = "closed"
    deadline: float = 0.0
    operation: Operation | None = None
    steps: deque[Callable[[], None]] = field(default_factory=deque)
    is_terminated: bool = False

    def record_notice(self, notice: pq.abc.PGresult) -> None:
        self.is_terminated |= notice.error_field(pq.DiagnosticField.SEVERITY) == b"FATAL"


class LoadGenerator:
    """Poisson arrivals in one queue, which all idle connections serve."""

    def __init__(self, urls: list[str], options: argparse.Namespace) -> None:
        self.urls, self.options = urls, options
        self.generator = random.Random(options.seed)
        self.selector = selectors.DefaultSelector()
        self.connections = [Connection(index % len(urls)) for index in range(options.connections)]
        self.idle_connections: deque[Connection] = deque()
        self.queue: deque[Operation] = deque()
        self.delayed_commits: deque[tuple[float, Connection, Operation]] = deque()
        self.operations: list[Operation] = []
        self.recent_order_ids: deque[int] = deque(maxlen=1000)
        self.sent_order_counts: Counter[int] = Counter()
        self.acknowledged_order_counts: Counter[int] = Counter()

    def generate_operation(self, arrival_time: float) -> Operation:
        kinds = (*ORDER_KINDS, "refund", "cold_refund", "read")
        kind = self.generator.choices(kinds, (55, 14, 1, 8, 2, 20))[0]
        if kind == "refund" and self.recent_order_ids:
            key = self.generator.choice(self.recent_order_ids)
        elif kind in ("refund", "cold_refund"):
            kind, key = "cold_refund", self.generator.randint(1, LOADED_ORDER_COUNT)
        elif kind != "long_interactive" and self.generator.random() * 100 < self.options.hot_percent:
            key = CUSTOMER_COUNT
        else:
            key = 1 + int((CUSTOMER_COUNT - 1) * self.generator.random() ** 1.5)
        return Operation(len(self.operations) + 1, kind, key, arrival_time)

    def watch_socket(self, connection: Connection, events: int) -> None:
        if connection.descriptor is not None:
            self.selector.unregister(connection.descriptor)
        connection.descriptor = connection.handle.socket if events else None
        if connection.descriptor is not None:
            self.selector.register(connection.descriptor, events, connection)

    def open_connection(self, connection: Connection) -> None:
        connection.handle = pq.PGconn.connect_start(self.urls[connection.node_index].encode())
        # libpq reports a FATAL message that follows ReadyForQuery as a notice.
        connection.handle.notice_handler, connection.is_terminated = connection.record_notice, False
        connection.state, connection.deadline = "connecting", time.monotonic() + CONNECT_TIMEOUT_SECONDS
        self.watch_socket(connection, selectors.EVENT_WRITE)

    def close_connection(self, connection: Connection) -> None:
        if connection.operation:
            connection.operation.error = connection.operation.error or "connection"
            self.finish_operation(connection)
        if connection.state == "idle":
            self.idle_connections.remove(connection)
        self.watch_socket(connection, 0)
        connection.handle.finish()
        connection.steps.clear()
        connection.state, connection.deadline = "closed", time.monotonic() + self.generator.uniform(0.05, 1)
        connection.node_index = (connection.node_index + 1) % len(self.urls)

    def start_operation(self, connection: Connection, operation: Operation) -> None:
        product = self.generator.randint(1, PRODUCT_COUNT)
        calls: list[tuple[bytes, *tuple[int, ...]]]
        if operation.kind == "read":
            operation.min_order_count = self.acknowledged_order_counts[operation.key]
            calls = [(b"read", operation.key)]
        elif operation.kind == "order":
            calls = [(b"order", operation.id, operation.key, product)]
        elif operation.kind in ORDER_KINDS:
            calls = [
                (b"begin",),
                (b"insert", operation.id, operation.key, 100 + product),
                (b"update", operation.key, 100 + product),
                (b"commit",),
            ]
        else:
            calls = [(b"refund", operation.id, operation.key)]
        self.sent_order_counts[operation.key] += operation.kind in ORDER_KINDS
        connection.operation = operation
        connection.steps.extend(
            partial(connection.handle.send_query_prepared, name, [b"%d" % value for value in values])
            for name, *values in calls
        )
        self.send_step(connection)

    def send_step(self, connection: Connection) -> None:
        connection.state = "busy"
        connection.steps.popleft()()

    def finish_operation(self, connection: Connection) -> None:
        operation, connection.operation = connection.operation, None
        assert operation is not None
        operation.end_time = time.monotonic()
        operation.max_order_count = self.sent_order_counts[operation.key]
        if not operation.error and operation.kind in ORDER_KINDS:
            self.acknowledged_order_counts[operation.key] += 1
            assert operation.result is not None
            self.recent_order_ids.append(operation.result)

    def continue_login(self, connection: Connection) -> None:
        status = connection.handle.connect_poll()
        if status == pq.PollingStatus.FAILED:
            raise psycopg.OperationalError("the login failed")
        self.watch_socket(
            connection, selectors.EVENT_WRITE if status == pq.PollingStatus.WRITING else selectors.EVENT_READ
        )
        if status == pq.PollingStatus.OK:
            connection.steps.extend(partial(connection.handle.send_prepare, *item) for item in STATEMENTS.items())
            self.send_step(connection)

    def read_results(self, connection: Connection) -> None:
        handle = connection.handle
        handle.consume_input()
        while connection.state == "busy" and not handle.is_busy():
            result = handle.get_result()
            if result is not None and result.status == pq.ExecStatus.FATAL_ERROR:
                if not connection.operation:
                    raise psycopg.OperationalError("a statement could not be prepared")
                connection.operation.record_error(result)
                connection.steps.clear()
            elif result is not None:
                if result.ntuples and connection.operation:
                    connection.operation.result = int(result.get_value(0, 0))
            elif handle.status == pq.ConnStatus.BAD:
                raise psycopg.OperationalError("the connection is closed")
            elif (
                len(connection.steps) == 1 and connection.operation and connection.operation.kind == "long_interactive"
            ):
                connection.state = "delayed"
                self.delayed_commits.append((time.monotonic() + COMMIT_DELAY_SECONDS, connection, connection.operation))
            elif connection.steps:
                self.send_step(connection)
            elif handle.transaction_status != pq.TransactionStatus.IDLE:
                handle.send_query(b"ROLLBACK")
            else:
                if connection.operation:
                    self.finish_operation(connection)
                connection.state = "idle"
                self.idle_connections.append(connection)
        if connection.state == "idle" and not handle.is_busy() and connection.is_terminated:
            self.close_connection(connection)

    def call_or_close(self, function: Callable[..., None], connection: Connection, *arguments: object) -> None:
        try:
            function(connection, *arguments)
        except psycopg.OperationalError:
            self.close_connection(connection)

    def maintain_connections(self) -> None:
        login_count = sum(connection.state == "connecting" for connection in self.connections)
        for connection in self.connections:
            if connection.state == "connecting" and connection.deadline < time.monotonic():
                self.close_connection(connection)
            elif connection.state == "closed" and connection.deadline < time.monotonic() and login_count < 16:
                login_count += 1
                self.call_or_close(self.open_connection, connection)

    def run_load(self, started_event: Event, stop_event: Event) -> list[Operation]:
        arrival_time = drain_deadline = float("inf")
        maintenance_time = 0.0
        while (now := time.monotonic()) < drain_deadline:
            if now >= maintenance_time:
                maintenance_time = now + 0.02
                self.maintain_connections()
                if not started_event.is_set() and len(self.idle_connections) == len(self.connections):
                    started_event.set()
                    arrival_time = now
                if stop_event.is_set():
                    arrival_time, drain_deadline = float("inf"), min(drain_deadline, now + DRAIN_TIMEOUT_SECONDS)
                    if not self.queue and not any(connection.operation for connection in self.connections):
                        break
            while arrival_time <= now:
                self.operations.append(self.generate_operation(arrival_time))
                self.queue.append(self.operations[-1])
                arrival_time += self.generator.expovariate(self.options.rate)
            while self.queue and self.queue[0].arrival_time < now - QUEUE_TIMEOUT_SECONDS:
                operation = self.queue.popleft()
                operation.error, operation.end_time = "unsent", now
            while self.delayed_commits and self.delayed_commits[0][0] <= now:
                _, connection, operation = self.delayed_commits.popleft()
                if connection.operation is operation:
                    self.call_or_close(self.send_step, connection)
            while self.queue and self.idle_connections:
                self.call_or_close(self.start_operation, self.idle_connections.popleft(), self.queue.popleft())
            commit_time = self.delayed_commits[0][0] if self.delayed_commits else maintenance_time
            for key, _ in self.selector.select(min(arrival_time, maintenance_time, commit_time) - time.monotonic()):
                self.call_or_close(
                    self.continue_login if key.data.state == "connecting" else self.read_results, key.data
                )
        for operation in self.operations:
            if not operation.end_time:
                operation.error, operation.end_time = "no_reply", time.monotonic()
        return self.operations


def run_load_process(
    urls: list[str], options: argparse.Namespace, started_event: Event, stop_event: Event, pipe: Pipe
) -> None:
    gc.disable()
    pipe.send(LoadGenerator(urls, options).run_load(started_event, stop_event))
