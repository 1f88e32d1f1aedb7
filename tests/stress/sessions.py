"""One process of PostgreSQL sessions, each of which records every operation that it sends."""

import asyncio
import itertools
import time
from collections.abc import MutableSequence
from dataclasses import dataclass
from multiprocessing.synchronize import Event

import psycopg

from stress.connection import Connection, StatementError
from stress.records import REPLY_COLUMNS, Machine, Outcome, RecordWriter
from stress.workload import STATEMENTS, Kind, Request, Workload

SESSIONS_PER_PROCESS = 10**6
PROCESSES_PER_MACHINE = 1000
INTERACTIVE_PROBABILITY = 0.04
INTERACTIVE_KINDS = (Kind.ADVANCE_COUNTER, Kind.LOAD_EVENTS)
ROLLBACK_PROBABILITY = 0.2
ISOLATION_LEVELS = ("READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
# One client in this many has a `statement_timeout` near its latency, so that cancellations race with commits.
CLIENTS_PER_STATEMENT_TIMEOUT = 16
ERROR_DELAY_SECONDS = 0.2
# A load of events stays open across folds.
MAX_OPEN_LOAD_SECONDS = 4
REREAD_DELAY_SECONDS = 0.05
# A session makes up for at most this much lost time, so that a fault is followed by a burst of bounded length.
MAX_BACKLOG_SECONDS = 2
# Every fault is repaired before the stop, so an operation that takes longer than this is blocked for good.
STOP_TIMEOUT_SECONDS = 120
NO_REPLY = (0,) * len(REPLY_COLUMNS)


@dataclass(frozen=True)
class SessionOptions:
    machine: Machine
    process_index: int
    postgres_urls: list[str]
    customer_count: int
    connection_count: int
    # Operations per second of the process. With 0, each session sends as fast as it gets replies.
    rate: float
    seed: int


class SessionGroup:
    def __init__(self, options: SessionOptions, commit_counts: MutableSequence[int]) -> None:
        self.options, self.commit_counts, self.is_stopping = options, commit_counts, False
        process_id = options.machine.index * PROCESSES_PER_MACHINE + options.process_index
        self.session_ids = itertools.count(1 + process_id * SESSIONS_PER_PROCESS)
        self.workload = Workload(options.customer_count, hash((options.seed, process_id)), options.process_index == 0)
        self.writer = RecordWriter(options.machine, f"sessions-{options.process_index}")

    async def run_until_stopped(self, stop_event: Event) -> None:
        first_index = self.options.process_index * self.options.connection_count
        indexes = range(first_index, first_index + self.options.connection_count)
        tasks = [asyncio.create_task(self.run_client(index)) for index in indexes]
        while not stop_event.is_set() and not any(task.done() for task in tasks):
            await asyncio.sleep(0.1)
        self.is_stopping = True
        _, blocked_tasks = await asyncio.wait(tasks, timeout=STOP_TIMEOUT_SECONDS)
        for task in tasks:
            if task in blocked_tasks:
                self.writer.add_error("session", "blocked", "no reply within STOP_TIMEOUT_SECONDS of the stop", None, 0)
                task.cancel()
            else:
                task.result()
        await asyncio.wait(tasks)

    async def run_client(self, client_index: int) -> None:
        """Reconnects to the same compute node, so that a node is under load as soon as it returns."""
        compute_index = client_index % len(self.options.postgres_urls)
        generator = self.workload.generator
        await asyncio.sleep(generator.random() * self.options.connection_count / 100)
        while not self.is_stopping:
            start_time = self.options.machine.get_time()
            try:
                url = self.options.postgres_urls[compute_index]
                connection = await Connection.connect(url, is_prepared=generator.random() < 0.9)
            except psycopg.OperationalError as error:
                self.writer.add_error("connect", "08001", str(error), compute_index, start_time)
                await asyncio.sleep(ERROR_DELAY_SECONDS * 10 * generator.random())
                continue
            try:
                has_timeout = client_index // len(self.options.postgres_urls) % CLIENTS_PER_STATEMENT_TIMEOUT == 1
                await Session(self, connection, compute_index).run_operations(has_timeout, start_time)
            finally:
                connection.close()


class Session:
    """Ends with its first unknown outcome, so that its transactions commit in the order of their sequence numbers."""

    def __init__(self, group: SessionGroup, connection: Connection, compute_index: int) -> None:
        self.group, self.connection, self.compute_index = group, connection, compute_index
        self.generator, self.session_id, self.sequence = group.workload.generator, next(group.session_ids), 0
        self.outcome, self.isolation_level = Outcome.REFUSED, "READ COMMITTED"
        self.reply: tuple[int, ...] = NO_REPLY

    async def run_operations(self, has_timeout: bool, start_time: int) -> None:
        options, due_time = self.group.options, time.monotonic()
        while not self.group.is_stopping and self.connection.is_open():
            # A fault while the connection is idle shows in the next operation.
            previous_start_time, start_time = start_time, options.machine.get_time()
            self.isolation_level = "READ COMMITTED"
            try:
                if self.connection.is_in_transaction():
                    await self.connection.execute("ROLLBACK")
                if has_timeout:
                    await self.connection.execute(f"SET statement_timeout = {int(100 ** self.generator.random())}")
                await self.record_operation(self.group.workload.create_request())
            except StatementError as error:
                code = "timeout" if has_timeout and error.sqlstate == "57014" else error.sqlstate
                code = "conflict" if code == "40001" and self.isolation_level != "READ COMMITTED" else code
                self.group.writer.add_error("session", code, str(error), self.compute_index, previous_start_time)
                if self.outcome == Outcome.UNKNOWN:
                    # An application keeps a usable connection.
                    self.session_id, self.outcome = next(self.group.session_ids), Outcome.REFUSED
                if code not in ("40001", "conflict", "P0001", "timeout", "claimed"):
                    await asyncio.sleep(ERROR_DELAY_SECONDS)
            if options.rate:
                now = time.monotonic()
                interval = self.generator.expovariate(options.rate / options.connection_count)
                due_time = max(due_time, now - MAX_BACKLOG_SECONDS) + interval
                if due_time > now:
                    await asyncio.sleep(due_time - now)

    async def record_operation(self, request: Request) -> None:
        machine, is_write = self.group.options.machine, request.kind.is_write()
        self.sequence += 1
        token = 1 + self.generator.getrandbits(30) if is_write else 0
        parameters = (self.session_id, self.sequence, token, *request.arguments) if is_write else request.arguments
        self.reply, start_time = NO_REPLY, machine.get_time()
        try:
            if request.kind in INTERACTIVE_KINDS or self.generator.random() < INTERACTIVE_PROBABILITY:
                await self.run_interactive(request.kind, parameters)
            else:
                self.outcome = Outcome.UNKNOWN if is_write else Outcome.REFUSED
                self.reply = await self.fetch_reply(request.kind, parameters)
                self.outcome = Outcome.ACKNOWLEDGED
        except StatementError as error:
            if not error.is_outcome_unknown():
                self.outcome = Outcome.REFUSED
            if request.kind == Kind.CLAIM_COUPON and error.sqlstate == "23505":
                self.reply = (*NO_REPLY[:-1], -request.arguments[0])
                raise StatementError("claimed", str(error)) from error
            raise
        finally:
            identity = machine.index, self.compute_index, self.session_id, self.sequence, token, request.kind
            self.group.writer.add_operation((*identity, start_time, machine.get_time(), self.outcome, *self.reply))
        if is_write and self.outcome == Outcome.ACKNOWLEDGED:
            self.group.commit_counts[self.compute_index] += 1
            self.group.workload.observe_commit(request.kind, order_id=self.reply[3], product_id=self.reply[6])

    async def run_interactive(self, kind: Kind, parameters: tuple[int, ...]) -> None:
        self.outcome = Outcome.REFUSED
        level = "SERIALIZABLE" if kind == Kind.ADVANCE_COUNTER else self.generator.choice(ISOLATION_LEVELS)
        self.isolation_level = level
        await self.connection.execute(f"BEGIN ISOLATION LEVEL {level}")
        self.reply = await self.fetch_reply(kind, parameters)
        if kind == Kind.LOAD_EVENTS:
            await asyncio.sleep(self.generator.random() * MAX_OPEN_LOAD_SECONDS)
        elif not kind.is_write() and level != "READ COMMITTED":
            await asyncio.sleep(REREAD_DELAY_SECONDS)
            if (second_reply := await self.fetch_reply(kind, parameters)) != self.reply:
                raise StatementError("wrong", f"a {level} transaction read {self.reply} and then {second_reply}")
        elif kind in (Kind.PLACE_ORDER, Kind.REFUND):
            own_rows = await self.fetch_reply(Kind.READ_ORDER, (self.reply[3], 1))
            if own_rows[:6] != self.reply[:6]:
                raise StatementError("wrong", f"the transaction wrote {self.reply[:6]} and then read {own_rows[:6]}")
        if self.generator.random() < ROLLBACK_PROBABILITY:
            await self.connection.execute("ROLLBACK")
            return
        self.outcome = Outcome.UNKNOWN
        is_committed = (await self.connection.execute("COMMIT")).command_status == b"COMMIT"
        self.outcome = Outcome.ACKNOWLEDGED if is_committed else Outcome.REFUSED

    async def fetch_reply(self, kind: Kind, parameters: tuple[int, ...]) -> tuple[int, ...]:
        result = await self.connection.execute(STATEMENTS[kind], parameters)
        if result.ntuples != 1:
            raise StatementError("wrong", f"{kind.name}{parameters} returned {result.ntuples} rows")
        return tuple(map(int, (result.get_value(0, 0) or b"")[1:-1].split(b",")))


def run_sessions(options: SessionOptions, commit_counts: MutableSequence[int], stop_event: Event) -> None:
    """`commit_counts` is shared memory, with the number of acknowledged writes on each compute node."""
    group = SessionGroup(options, commit_counts)
    try:
        asyncio.run(group.run_until_stopped(stop_event))
    finally:
        group.writer.close()
