"""Derives from a history which events must precede which.

The events of a transaction are its commit and the points at which it reads: one for each statement in READ COMMITTED,
and otherwise one for its snapshot. A history is valid if all events can be put in one order.
"""

import bisect
import itertools
from collections.abc import Iterator
from typing import NamedTuple

from histories.model import Effect, History, Interval, Key, Level, Operation, Transaction, Value
from histories.versions import Anomaly, Version, VersionOrder, apply_write

COMMIT = -1


class Event(NamedTuple):
    transaction: int
    # The index of an operation, or `COMMIT`.
    step: int


class Dependency(NamedTuple):
    # An `int` is an instant of real time.
    source: Event | int
    target: Event | int
    # `ww`, `wr` and `rw` as in the thesis "Weak Consistency", `program order` or `real time`.
    kind: str
    key: Key | None = None


def is_possibly_visible(versions: list[Version], index: int, interval: Interval) -> bool:
    """Returns whether the version at `index` can have been the newest one at some time in `interval`."""
    writer, next_writer = versions[index].writer, versions[index + 1].writer if index + 1 < len(versions) else None
    is_too_new = writer and writer.commit_interval and writer.commit_interval.start > interval.end
    is_too_old = next_writer and next_writer.commit_interval and next_writer.commit_interval.end < interval.start
    return not (is_too_new or is_too_old or versions[index].is_intermediate)


class Dependencies:
    def __init__(self, history: History, level: Level | None) -> None:
        """`level` overrides the isolation level of all transactions."""
        self.order = VersionOrder(history)
        self.anomalies = self.order.anomalies
        self.edges: list[Dependency] = []
        self.intervals: dict[Event, Interval] = {}
        for transaction in history.transactions:
            self.add_transaction(transaction, (level or transaction.level) == Level.READ_COMMITTED)

    def add_transaction(self, transaction: Transaction, has_statement_snapshots: bool) -> None:
        events: list[Event] = []
        own_values: dict[Key, Value | None] = {}
        for index, operation in enumerate(transaction.operations):
            if has_statement_snapshots or not events:
                events.append(Event(transaction.number, index))
                self.intervals[events[-1]] = operation.interval
            if unexpected_keys := set(operation.rows) - set(operation.keys):
                self.anomalies.append(Anomaly("wrong row", f"T{transaction.number} matched {unexpected_keys}"))
            for key in operation.keys:
                if key in own_values:
                    value = self.check_own_write(transaction, operation, key, own_values[key])
                elif key in operation.rows:
                    value = self.add_matched_key(transaction, operation, events[-1], key)
                elif operation.effect != Effect.INSERT:
                    # A statement that waits for locks rechecks each row at another time.
                    is_snapshot_read = operation.effect == Effect.READ or not has_statement_snapshots
                    self.add_unmatched_key(transaction, operation, events[-1], key, is_snapshot_read)
                if key in operation.rows and operation.is_write and not operation.is_undone:
                    own_values[key] = apply_write(operation, key, value)
        if transaction.commit_interval:
            events.append(Event(transaction.number, COMMIT))
            self.intervals[events[-1]] = transaction.commit_interval
        self.edges += (Dependency(*pair, "program order") for pair in itertools.pairwise(events))

    def check_own_write(
        self, transaction: Transaction, operation: Operation, key: Key, own_value: Value | None
    ) -> Value | None:
        value = operation.rows.get(key)
        is_match_expected = own_value is None if operation.effect == Effect.INSERT else operation.matches(own_value)
        # The start of a list is unknown if the transaction appended without reading, and then aborted.
        tail = value and own_value and value._replace(versions=value.versions[-len(own_value.versions) :])
        if (key in operation.rows) != is_match_expected or (value and tail != own_value):
            description = f"T{transaction.number} wrote {own_value} to {key}, then ran {operation}"
            self.anomalies.append(Anomaly("own write", description))
        return own_value

    def add_matched_key(self, transaction: Transaction, operation: Operation, event: Event, key: Key) -> Value | None:
        """Returns the value that the operation found, if that is known."""
        value, versions = operation.rows[key], self.order.versions[key]
        is_lock_committed = transaction.commit_interval and operation.effect != Effect.READ and not operation.is_undone
        if value and not operation.matches(value):
            self.anomalies.append(Anomaly("wrong row", f"T{transaction.number} matched {value} in {operation}"))
        index = self.order.find_index(key, value, transaction) if value else None
        if operation.is_write and (own_index := self.order.indexes.get((key, operation.version))):
            self.add_predecessor(versions[own_index - 1], event, "ww", key)
            return versions[own_index - 1].value
        if index is not None:
            self.add_predecessor(versions[index], event, "wr", key)
            self.add_successor(Event(transaction.number, COMMIT) if is_lock_committed else event, key, index + 1)
        return value

    def add_unmatched_key(
        self, transaction: Transaction, operation: Operation, event: Event, key: Key, is_snapshot_read: bool
    ) -> None:
        """The version that was read is unknown, so only the changes to the match around all candidates count."""
        versions = self.order.versions[key]
        is_match = [operation.matches(version.value) and not version.is_intermediate for version in versions]
        candidates = [
            index
            for index in range(len(versions))
            if not is_match[index] and is_possibly_visible(versions, index, self.intervals[event])
        ]
        if not candidates:
            self.anomalies.append(Anomaly("missing row", f"T{transaction.number} did not find {key} in {operation}"))
        elif is_snapshot_read:
            earlier_matches = [index for index in range(candidates[0]) if is_match[index]]
            later_matches = [index for index in range(candidates[-1], len(versions)) if is_match[index]]
            if earlier_matches:
                self.add_predecessor(versions[earlier_matches[-1] + 1], event, "wr", key)
            if later_matches:
                self.add_successor(event, key, later_matches[0])

    def add_predecessor(self, version: Version, event: Event, kind: str, key: Key) -> None:
        if version.writer:
            self.edges.append(Dependency(Event(version.writer.number, COMMIT), event, kind, key))

    def add_successor(self, event: Event, key: Key, index: int) -> None:
        for version in self.order.versions[key][index : index + 1]:
            if version.writer and version.writer.number != event.transaction:
                self.edges.append(Dependency(event, Event(version.writer.number, COMMIT), "rw", key))

    def iter_real_time_edges(self) -> Iterator[Dependency]:
        """Orders each event before those that began after it ended, through a chain of instants."""
        end_times = sorted({interval.end for interval in self.intervals.values()})
        yield from (Dependency(*pair, "real time") for pair in itertools.pairwise(end_times))
        for event, (start, end) in self.intervals.items():
            yield Dependency(event, end, "real time")
            if earlier_count := bisect.bisect_left(end_times, start):
                yield Dependency(end_times[earlier_count - 1], event, "real time")
