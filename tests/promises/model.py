"""The record of a run. Times are seconds on the recording process's monotonic clock."""

import dataclasses
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from faults.history import ClientError, Outcome

COUNTER_COUNT = 40
LOAD_COUNT = 30
LOAD_ROW_COUNT = 5000


class CounterState(NamedTuple):
    counter: int
    total: int
    event_count: int


@dataclass
class Write:
    token: int
    form: str
    compute_index: int
    counter: int
    amount: int
    is_notifying: bool
    start_time: float
    end_time: float = float("inf")
    outcome: Outcome = "failed"
    # What a block read under its lock, and then by key after its update.
    locked_state: CounterState | None = None
    own_state: CounterState | None = None
    # From the ordered sequence, under the lock.
    ticket: int | None = None


@dataclass
class Read:
    """The counters that one statement returned. A `report` computes all of them, from `events` and from `counters`."""

    form: str
    start_time: float
    end_time: float
    states: list[CounterState]


@dataclass
class Ticket:
    start_time: float
    end_time: float
    value: int


@dataclass
class Listener:
    """One connection, whose LISTEN returned at `start_time`."""

    start_time: float
    tokens: list[int] = field(default_factory=list)
    # A statement that began then has returned, so all notifications that were acknowledged before it have arrived.
    last_statement_time: float = 0


@dataclass
class FeedTransaction:
    # (token, counter, amount) of each inserted event.
    events: list[tuple[int, ...]] = field(default_factory=list)
    states: list[CounterState] = field(default_factory=list)


@dataclass
class LoadRead:
    table_number: int
    # Whether its load had succeeded, or a read had returned its rows, before this read began.
    is_load_confirmed: bool
    row_count: int
    value_sum: int


@dataclass
class History:
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    tickets: list[Ticket] = field(default_factory=list)
    listeners: list[Listener] = field(default_factory=list)
    feed: list[FeedTransaction] = field(default_factory=list)
    load_reads: list[LoadRead] = field(default_factory=list)
    confirmed_load_count: int = 0
    errors: list[ClientError] = field(default_factory=list)
    # (time, description) of each fault and repair.
    events: list[tuple[float, str]] = field(default_factory=list)
    # By engine, after the clients have stopped.
    final_tokens: dict[str, list[int]] = field(default_factory=dict)

    def write_json(self, path: Path) -> None:
        path.write_text(json.dumps(vars(self), default=dataclasses.asdict))
