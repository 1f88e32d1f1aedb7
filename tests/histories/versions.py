"""Recovers the order of each key's committed versions."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from histories.model import Effect, History, Key, Operation, Transaction, Value


class Anomaly(NamedTuple):
    name: str
    description: str


@dataclass
class Version:
    # None if the key is absent.
    value: Value | None
    # None for the initial state.
    writer: Transaction | None
    # Its writer replaced it again, so no other transaction may see it.
    is_intermediate: bool = False


class Write(NamedTuple):
    transaction: Transaction
    operation: Operation


def apply_write(operation: Operation, key: Key, value: Value | None) -> Value | None:
    if operation.effect == Effect.DELETE:
        return None
    kept_versions = value.versions if value and key.table != "registers" else ()
    return Value((*kept_versions, operation.version), operation.new_category)


def get_version_number(value: Value | None) -> int | None:
    return value.versions[-1] if value else None


class VersionOrder:
    def __init__(self, history: History) -> None:
        self.anomalies: list[Anomaly] = []
        self.versions: dict[Key, list[Version]] = {}
        # By key and version number, the index in `versions`.
        self.indexes: dict[tuple[Key, int | None], int] = {}
        writes: dict[Key, list[Write]] = defaultdict(list)
        for transaction in history.transactions:
            for operation in transaction.operations:
                if transaction.commit_interval and operation.is_write and not operation.is_undone:
                    for key in operation.rows:
                        writes[key].append(Write(transaction, operation))
        self.committed_versions = {(key, write.operation.version) for key in writes for write in writes[key]}
        for final_read in history.transactions[-1].operations:
            for key in final_read.keys:
                self.order_writes(key, history.initial_rows.get(key), writes[key], final_read.rows.get(key))

    def iter_predecessors(
        self, key: Key, writes: list[Write], final_value: Value | None
    ) -> Iterator[tuple[int | None, Write]]:
        """Yields each write with the number of the version that it replaced."""
        final_versions = final_value.versions if final_value else ()
        predecessors = dict(zip(final_versions, (None, *final_versions), strict=False))
        for write in writes:
            replaced_value = write.operation.rows[key]
            if replaced_value or write.operation.effect == Effect.INSERT:
                yield get_version_number(replaced_value), write
            elif write.operation.version in predecessors:
                yield predecessors[write.operation.version], write
            else:
                self.anomalies.append(Anomaly("lost update", f"{key} lacks the append of T{write.transaction.number}"))

    def order_writes(
        self, key: Key, initial_value: Value | None, writes: list[Write], final_value: Value | None
    ) -> None:
        successors: dict[int | None, Write] = {}
        for number, write in self.iter_predecessors(key, writes, final_value):
            if (other := successors.setdefault(number, write)) is not write:
                names = f"T{other.transaction.number} and T{write.transaction.number}"
                self.anomalies.append(Anomaly("lost update", f"{names} both replaced version {number} of {key}"))
        versions = self.versions[key] = [Version(initial_value, None)]
        self.indexes[key, get_version_number(initial_value)] = 0
        while successor := successors.pop(get_version_number(versions[-1].value), None):
            versions[-1].is_intermediate = versions[-1].writer is successor.transaction
            self.indexes[key, successor.operation.version] = len(versions)
            versions.append(Version(apply_write(successor.operation, key, versions[-1].value), successor.transaction))

    def find_index(self, key: Key, value: Value, reader: Transaction) -> int | None:
        """Returns the index of a value that `reader` saw and did not write, or reports why it has none."""
        index = self.indexes.get((key, get_version_number(value)))
        version = None if index is None else self.versions[key][index]
        if version and version.value == value and not version.is_intermediate:
            return index
        numbers = [number for number in value.versions if (key, number) not in self.indexes]
        if any((key, number) not in self.committed_versions for number in numbers):
            name = "G1a"
        else:
            name = "G1b" if version and version.value == value else "incompatible order"
        self.anomalies.append(Anomaly(name, f"T{reader.number} saw {value} in {key}"))
        return None
