"""Checks a feature history. The change feed proposes the commit order, and all other observations must agree."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from promises.model import LOAD_ROW_COUNT, CounterState, History, Write

# (name of the violation, details)
Violations = Iterator[tuple[str, object]]
# Those of docs/guide/promises.md, and 55006 for a slot that is still active.
DOCUMENTED_SQLSTATES = {None, "40001", "40P01", "53100", "55006", "57P01", "57P03", "58000", "58030", "72000"}


class RunningMaximum:
    """The greatest of the values whose times precede a given time."""

    def __init__(self, timed_values: Iterable[tuple[float, int]]) -> None:
        pairs = sorted(timed_values)
        self.times = [time for time, _ in pairs]
        self.maxima = list(itertools.accumulate((value for _, value in pairs), max, initial=0))

    def get_before(self, time: float) -> int:
        return self.maxima[bisect.bisect_left(self.times, time)]


class Checker:
    def __init__(self, history: History) -> None:
        self.history = history
        writes = {write.token: write for write in history.writes}
        self.feed_tokens = [event[0] for transaction in history.feed for event in transaction.events]
        self.commits = [writes[token] for token in self.feed_tokens if token in writes]
        # The number of commits up to and including the token's.
        self.ranks = {write.token: rank for rank, write in enumerate(self.commits, 1)}
        self.states: dict[int, CounterState] = {}
        self.counter_commits: dict[int, list[Write]] = defaultdict(list)
        for write in self.commits:
            earlier_writes = self.counter_commits[write.counter]
            total = write.amount + (self.states[earlier_writes[-1].token].total if earlier_writes else 0)
            earlier_writes.append(write)
            self.states[write.token] = CounterState(write.counter, total, len(earlier_writes))
        self.acknowledged_ranks = RunningMaximum(
            (write.end_time, self.ranks[write.token]) for write in self.commits if write.outcome == "committed"
        )

    def get_state(self, counter: int, rank: int) -> CounterState:
        writes = self.counter_commits[counter]
        count = bisect.bisect_right(writes, rank, key=lambda write: self.ranks[write.token])
        return self.states[writes[count - 1].token] if count else CounterState(counter, 0, 0)

    def find_writer(self, state: CounterState) -> Write | None:
        writes = self.counter_commits[state.counter]
        write = writes[state.event_count - 1] if 0 < state.event_count <= len(writes) else None
        return write if write and self.states[write.token] == state else None

    def is_committed(self, state: CounterState) -> bool:
        return state[1:] == (0, 0) or self.find_writer(state) is not None

    def check_outcomes(self) -> Violations:
        possible_tokens = {write.token for write in self.history.writes if write.outcome != "failed"}
        acknowledged_tokens = {write.token for write in self.history.writes if write.outcome == "committed"}
        for source, tokens in {"feed": self.feed_tokens, **self.history.final_tokens}.items():
            yield from (("lost_write", (source, token)) for token in acknowledged_tokens - set(tokens))
            yield from (("failed_write_is_visible", (source, token)) for token in set(tokens) - possible_tokens)
            yield from (("duplicate_write", (source, token)) for token, count in Counter(tokens).items() if count > 1)
            yield from (("feed_differs_from_table", (source, token)) for token in set(tokens) ^ set(self.feed_tokens))

    def check_feed(self) -> Violations:
        for transaction, write in zip(self.history.feed, self.commits, strict=False):
            expected_event, expected_state = (write.token, write.counter, write.amount), self.states[write.token]
            if (transaction.events, transaction.states) != ([expected_event], [expected_state]):
                yield "feed_differs_from_replay", (transaction, expected_state)
            if self.acknowledged_ranks.get_before(write.start_time) > self.ranks[write.token]:
                yield "commit_order_contradicts_time", write

    def check_blocks(self) -> Violations:
        for write in self.history.writes:
            if write.locked_state is None:
                continue
            counter, total, event_count = write.locked_state
            new_state = CounterState(counter, total + write.amount, event_count + 1)
            if not self.is_committed(write.locked_state):
                yield "uncommitted_read", write
            if event_count < self.get_state(counter, self.acknowledged_ranks.get_before(write.start_time)).event_count:
                yield "stale_read", write
            if write.own_state not in (None, new_state):
                yield "missed_own_write", write
            if self.states.get(write.token, new_state) != new_state:
                yield "lost_update", write

    def check_reads(self) -> Violations:
        writers = [[write for write in map(self.find_writer, read.states) if write] for read in self.history.reads]
        read_ranks = [max((self.ranks[write.token] for write in writes), default=0) for writes in writers]
        seen_ranks = RunningMaximum(zip((read.end_time for read in self.history.reads), read_ranks, strict=True))
        for read, writes, rank in zip(self.history.reads, writers, read_ranks, strict=True):
            if not all(map(self.is_committed, read.states)) or any(
                write.start_time > read.end_time for write in writes
            ):
                yield "uncommitted_read", read
            min_rank = max(ranks.get_before(read.start_time) for ranks in (self.acknowledged_ranks, seen_ranks))
            if read.form == "key":
                [state] = read.states
                if state.event_count < self.get_state(state.counter, min_rank).event_count:
                    yield "stale_read", read
                continue
            states = [self.get_state(counter, rank) for counter in list(self.counter_commits)]
            if sorted(read.states) != sorted(state for state in 2 * states if state.event_count):
                yield "report_is_no_snapshot", read
            if rank < min_rank:
                yield "stale_report", read

    def check_tickets(self) -> Violations:
        blocks = [(write.start_time, write.end_time, write.ticket) for write in self.history.writes if write.ticket]
        tickets = blocks + [(ticket.start_time, ticket.end_time, ticket.value) for ticket in self.history.tickets]
        returned_values = RunningMaximum((end_time, value) for _, end_time, value in tickets)
        yield from (("duplicate_ticket", value) for value, count in Counter(t[2] for t in tickets).items() if count > 1)
        for start_time, _, value in tickets:
            if value < returned_values.get_before(start_time):
                yield "ticket_contradicts_time", (start_time, value)
        for counter, writes in self.counter_commits.items():
            values = [write.ticket for write in writes if write.ticket]
            if values != sorted(values):
                yield "ticket_contradicts_lock_order", counter

    def check_notifications(self) -> Violations:
        senders = [write for write in self.commits if write.is_notifying]
        indexes = {write.token: index for index, write in enumerate(senders)}
        for listener in self.history.listeners:
            yield from (("notification_without_commit", token) for token in listener.tokens if token not in indexes)
            received_indexes = [indexes[token] for token in listener.tokens if token in indexes]
            for earlier, later in itertools.pairwise(received_indexes):
                if later != earlier + 1:
                    yield "notifications_are_not_consecutive", (senders[earlier], senders[later])
            tokens = set(listener.tokens)
            for write in senders:
                is_due = write.outcome == "committed" and write.end_time < listener.last_statement_time
                if is_due and write.start_time > listener.start_time and write.token not in tokens:
                    yield "lost_notification", (listener.start_time, write)

    def check_loads(self) -> Violations:
        for read in self.history.load_reads:
            if (read.row_count, read.value_sum) not in ((0, 0), (LOAD_ROW_COUNT, sum(range(LOAD_ROW_COUNT)))):
                yield "partial_load", read
            elif read.is_load_confirmed and read.row_count == 0:
                yield "lost_load", read

    def check_errors(self) -> Violations:
        for error in self.history.errors:
            if error.sqlstate not in DOCUMENTED_SQLSTATES and not str(error.sqlstate).startswith("08"):
                yield "undocumented_error", error


def check_history(history: History) -> list[tuple[str, object]]:
    checker = Checker(history)
    return [
        *checker.check_outcomes(),
        *checker.check_feed(),
        *checker.check_blocks(),
        *checker.check_reads(),
        *checker.check_tickets(),
        *checker.check_notifications(),
        *checker.check_loads(),
        *checker.check_errors(),
    ]
