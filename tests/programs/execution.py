"""The transitions by which a replay on stock PostgreSQL can follow a history.

They respect real time: a request starts after every request whose reply arrived before it was sent. `Action` lists the
documented differences from PostgreSQL.
"""

import re
from dataclasses import replace
from enum import Enum, auto

from programs.model import ConnectionHistory, History, Operation, Program, Request, Statement
from programs.replay import Flag, Replay, Status

TRACE = re.compile(r"(#\d+:)[^~]*")
ROLLBACK_ERROR = re.compile(r"(E ?)(40001|40P01)")
FAILING_STATEMENT = Statement("DO $$ BEGIN RAISE serialization_failure; END $$", allows_breakpoint=False)


class Action(Enum):
    # Starts the next request, or resumes the current one.
    RUN = auto()
    # Raises 40001 in a request whose client got 40P01 or a permitted 40001.
    FAIL = auto()
    # NOWAIT or SKIP LOCKED meets a lock that a concurrent request took ahead of its order.
    REPORT_CONFLICT = auto()
    # Rolls back a transaction that a node fault ended, and skips its remaining requests.
    ABORT = auto()


# The index of a connection, and what it does next.
Transition = tuple[int, Action]
# A hash for each connection.
State = tuple[int, ...]


class ExpectedReply:
    def __init__(self, operation: Operation, allows_serialization_failure: bool) -> None:
        self.operation = operation
        self.messages = [ROLLBACK_ERROR.sub(r"\g<1>40001", message) for message in operation.reply or []]
        codes = {match[2] for message in operation.reply or [] for match in ROLLBACK_ERROR.finditer(message)}
        self.allows_failure = "40P01" in codes or (bool(codes) and allows_serialization_failure)
        matches = [match for message in self.messages if (match := TRACE.search(message))]
        self.traces = {match[1]: match[0] for match in sorted(matches, key=lambda match: len(match[0]))}

    def is_independent(self, transaction_status: str) -> bool:
        """Returns whether the request neither affects nor observes other sessions, so that one order suffices."""
        commands = [statement.sql.partition(" ")[0] for statement in self.operation.request.statements]
        is_no_op = transaction_status == "I" and commands in ([], ["COMMIT"], ["ROLLBACK"])
        return (
            is_no_op
            or (commands in (["BEGIN"], ["SAVEPOINT"]) and self.messages[-1:] == ["Z T"])
            or "E 25P02" in self.messages
        )

    def matches_trace(self, trace: str) -> bool:
        expected = self.traces.get(trace[: trace.find(":") + 1], "")
        return expected.startswith(trace) or trace.startswith(expected)

    def matches_reply(self, reply: list[str], is_complete: bool) -> bool:
        if self.operation.reply is None:
            return True
        if self.allows_failure and self.messages[-2] == "E 40001":
            # The injected error need not be at the same message as the real one.
            if is_complete and reply[-2:] != self.messages[-2:]:
                return False
            pairs = zip(reply[:-2] if is_complete else reply, self.messages[:-2], strict=False)
            return all(actual == expected for actual, expected in pairs)
        if not is_complete and reply and reply[-1][0] == "C" and self.messages[-2][0] == "E":
            # An error at an implicit commit can still replace this CommandComplete.
            reply = reply[:-1]
        return reply == (self.messages if is_complete else self.messages[: len(reply)])

    def create_failing_request(self) -> Request:
        """Returns the request with an error instead of its first statement that did not complete."""
        request = self.operation.request
        completed_count = sum(message[0] in "Cs" for message in self.messages)
        rollback = (Statement("ROLLBACK", allows_breakpoint=False),)
        is_commit = [statement.sql for statement in request.statements[completed_count:]] == ["COMMIT"]
        statements = (*request.statements[:completed_count], *(rollback if is_commit else ()), FAILING_STATEMENT)
        return replace(request, statements=statements)


def requests_repeatable_read(request: Request) -> bool:
    return any("REPEATABLE READ" in statement.sql for statement in request.statements)


def list_expected_replies(connection: ConnectionHistory, history: History) -> list[ExpectedReply]:
    replies = []
    may_always_fail = history.allows_serialization_failure or any(
        map(requests_repeatable_read, connection.session.setup)
    )
    is_repeatable_read = False
    for operation in connection.operations:
        is_repeatable_read |= requests_repeatable_read(operation.request)
        replies.append(ExpectedReply(operation, is_repeatable_read or may_always_fail))
        is_repeatable_read &= "Z I" not in (operation.reply or [])
    return replies


class Execution:
    """A replay that is compared with the history after each transition."""

    def __init__(
        self, replay: Replay, schema_sql: str, program: Program, history: History, is_exhaustive: bool, max_waiters: int
    ) -> None:
        """Unless `is_exhaustive`, statements are atomic, which suffices for most histories and has far fewer states."""
        self.replay = replay
        self.schema_sql = schema_sql
        self.program = program
        self.history = history
        self.is_exhaustive = is_exhaustive
        self.max_waiters = max_waiters
        self.has_exceeded_max_waiters = False
        self.expected = [list_expected_replies(connection, history) for connection in history.connections]
        # For each connection, the requests that have not completed.
        self.queues: list[list[ExpectedReply]] = []
        self.active_indexes: set[int] = set()
        # The connections whose current request was replaced by one that fails.
        self.failing_indexes: set[int] = set()
        # The mismatch that left the fewest requests, and their count.
        self.closest_mismatch = (sum(map(len, self.expected)) + 1, "")

    def restart_program(self) -> None:
        sessions = [connection.session for connection in self.history.connections]
        self.replay.restart_program(self.schema_sql, self.program, sessions, self.is_exhaustive)
        self.queues = [list(replies) for replies in self.expected]
        self.active_indexes = set()
        self.failing_indexes = set()

    def get_state(self) -> State:
        return tuple(
            hash((item.status, item.digest, item.statement_snapshot, len(queue), index in self.failing_indexes))
            for index, (item, queue) in enumerate(zip(self.replay.backends, self.queues, strict=False))
        )

    def observes_locks(self) -> bool:
        """Returns whether a statement's result can depend on the locks that others hold."""
        return bool(re.search("NOWAIT|SKIP LOCKED", f"{self.schema_sql} {self.program}"))

    def count_waiters(self) -> int:
        return sum(backend.status == Status.RUNNING for backend in self.replay.backends)

    def get_context(self, transition: Transition) -> int:
        """Hashes what determines the result of `transition`, apart from the locks of other backends."""
        return hash((transition, self.get_state()[transition[0]], self.replay.get_commit_digests()))

    def is_inside_statement(self, index: int) -> bool:
        backend = self.replay.backends[index]
        return backend.status == Status.AT_BREAKPOINT and backend.breakpoint_kind != "request"

    def count_aborted_requests(self, index: int) -> int:
        """Returns how many requests remain of a transaction that a node fault may have ended, or else 0."""
        is_in_block = self.replay.backends[index].connection.transaction_status != "I"
        for count, expected in enumerate(self.queues[index], 1):
            if expected.operation.reply is None:
                return len(self.queues[index]) if is_in_block or count == 1 else 0
            if "Z I" in expected.messages:
                is_aborted = self.history.allows_lock_loss and is_in_block and "C COMMIT" not in expected.messages
                return count if is_aborted else 0
        return 0

    def has_concurrent_request(self, index: int) -> bool:
        operation = self.queues[index][0].operation
        others = (
            reply.operation for replies in self.expected[:index] + self.expected[index + 1 :] for reply in replies
        )
        return any(other.start_time < operation.end_time and operation.start_time < other.end_time for other in others)

    def list_transitions(self) -> list[Transition]:
        """Returns the possible transitions, with those of the earliest reply first."""
        end_times = sorted((queue[0].operation.end_time, index) for index, queue in enumerate(self.queues) if queue)
        min_end_time = end_times[0][0]
        transitions = []
        for _, index in end_times:
            backend = self.replay.backends[index]
            expected = self.queues[index][0]
            if backend.status == Status.RUNNING or expected.operation.start_time > min_end_time:
                continue
            if backend.status == Status.IDLE and expected.is_independent(backend.connection.transaction_status):
                return [(index, Action.ABORT if expected.operation.reply is None else Action.RUN)]
            if expected.operation.reply is not None or expected.operation.request.statements:
                transitions.append((index, Action.RUN))
            if expected.allows_failure:
                transitions.append((index, Action.FAIL))
            is_at_lock = backend.status == Status.AT_BREAKPOINT and backend.breakpoint_kind == "lock"
            if is_at_lock and self.has_concurrent_request(index):
                transitions.append((index, Action.REPORT_CONFLICT))
        return transitions + [(index, Action.ABORT) for _, index in end_times if self.count_aborted_requests(index)]

    def apply_transition(self, transition: Transition) -> bool:
        """Returns whether the replay still agrees with the history."""
        index, action = transition
        backend = self.replay.backends[index]
        expected = self.queues[index][0]
        if action == Action.ABORT:
            del self.queues[index][: self.count_aborted_requests(index)]
            self.active_indexes.discard(index)
            self.failing_indexes.discard(index)
            self.replay.abort_backends([backend])
            self.replay.wait_for_backends()
        elif backend.status == Status.IDLE:
            self.active_indexes.add(index)
            if action == Action.FAIL:
                self.failing_indexes.add(index)
            request = expected.create_failing_request() if action == Action.FAIL else expected.operation.request
            self.replay.start_request(backend, request)
        else:
            flags = {Action.FAIL: Flag.RAISE_SERIALIZATION_FAILURE, Action.REPORT_CONFLICT: Flag.REPORT_CONFLICT}
            self.replay.resume_backend(backend, flags.get(action))
        return all(self.check_backend(index) for index in sorted(self.active_indexes))

    def check_backend(self, index: int) -> bool:
        backend = self.replay.backends[index]
        expected = self.queues[index][0]
        is_at_statement = backend.status == Status.AT_BREAKPOINT and backend.breakpoint_kind == "statement"
        if is_at_statement and not expected.matches_trace(backend.breakpoint_detail):
            return self.record_mismatch(index, f"has the trace {backend.breakpoint_detail}")
        if not expected.matches_reply(backend.reply, backend.status == Status.IDLE):
            return self.record_mismatch(index, f"replies {backend.reply[:40]}")
        if backend.status == Status.IDLE:
            self.active_indexes.remove(index)
            self.failing_indexes.discard(index)
            del self.queues[index][0]
        if backend.status == Status.RUNNING and self.count_waiters() > self.max_waiters:
            self.has_exceeded_max_waiters = True
            return self.record_mismatch(index, "waits for a lock")
        return True

    def record_mismatch(self, index: int, description: str) -> bool:
        request_index = len(self.expected[index]) - len(self.queues[index])
        remaining_count = sum(map(len, self.queues))
        if remaining_count < self.closest_mismatch[0]:
            self.closest_mismatch = (remaining_count, f"in request {index}.{request_index}, PostgreSQL {description}")
        return False
