"""The record of a run. Times are seconds on the recording process's monotonic clock.

The database has accounts and transfers. A transfer moves an amount between two accounts, increments the version of
each, and inserts its own row. The versions that it returns fix its place among the transfers on those accounts.
"""

import dataclasses
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

from harness import Engine

ACCOUNT_COUNT = 300
# A bulk transfer draws on this account, which no other transfer uses, and also rewrites every row of `bulk_rows`.
BULK_ACCOUNT = 0
BULK_ROW_COUNT = 1500
# PostgreSQL scans a table of at least 100,000 rows in the column files, even while it is hot.
ITEM_COUNT = 105_000
# A load has over 8,192 unique keys, which starts a background check, and over 1 MiB, which spills and streams intents.
PARCELS_PER_GROUP = 4200
# The others refer to no shipment.
PARCELS_PER_SHIPPED_PARCEL = 21

Outcome = Literal["committed", "failed", "unknown"]


class AccountState(NamedTuple):
    account: int
    version: int
    balance: int


class TransferKey(NamedTuple):
    # A session runs one transfer at a time, and ends at the first one whose outcome is unknown.
    session: int
    sequence: int


@dataclass
class Transfer:
    key: TransferKey
    compute_index: int
    form: str
    source: int
    target: int
    amount: int
    start_time: float
    end_time: float = float("inf")
    outcome: Outcome = "unknown"
    # The accounts after its updates, as far as the client received them.
    written_states: list[AccountState] = field(default_factory=list)
    # What a transfer of `batches.py` adds to the total of each table that it writes.
    total_changes: dict[str, int] = field(default_factory=dict)


class TransferRow(NamedTuple):
    key: TransferKey
    source: int
    target: int
    amount: int
    source_version: int
    target_version: int
    # From a sequence.
    ticket: int


class SessionSummary(NamedTuple):
    row_count: int
    max_sequence: int
    sequence_sum: int
    amount_sum: int


@dataclass
class Snapshot:
    """The result of one statement that reads `accounts`, `transfers` and `bulk_rows`, and maybe the other tables."""

    engine: Engine
    start_time: float
    end_time: float
    sessions: dict[int, SessionSummary]
    accounts: list[AccountState]
    # (version of BULK_ACCOUNT that wrote them, row count) for each group of `bulk_rows`.
    bulk_groups: list[tuple[int, int]]
    # Set if the client chose the position. The times are then those of the request that returned the position.
    lsn: int | None = None
    # (table, total) for each of `clients.TOTAL_QUERIES`, if the statement included them.
    totals: list[tuple[str, int]] = field(default_factory=list)


@dataclass
class PointRead:
    start_time: float
    end_time: float
    state: AccountState
    # The number of transfers from the account, counted through a secondary index in the same statement, if any.
    outgoing_count: int | None


@dataclass
class TransferRead:
    start_time: float
    key: TransferKey
    is_found: bool


@dataclass
class ClientError:
    time: float
    client: str
    sqlstate: str | None
    message: str


@dataclass
class History:
    max_staleness_seconds: float
    # The faults are injected from outside, so `events` is empty.
    has_external_faults: bool = False
    transfers: list[Transfer] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)
    point_reads: list[PointRead] = field(default_factory=list)
    transfer_reads: list[TransferRead] = field(default_factory=list)
    errors: list[ClientError] = field(default_factory=list)
    # (time, description) of each fault and repair.
    events: list[tuple[float, str]] = field(default_factory=list)
    # The executors that one writer's backend had kept for reuse.
    idle_executor_count: int = 0
    # Read after the clients have stopped.
    final_rows: dict[Engine, list[TransferRow]] = field(default_factory=dict)
    # The keys of the transfers that have left a value in any Parquet file.
    keys_in_files: list[TransferKey] = field(default_factory=list)
    # By token, for the clients of `sales.py`.
    sale_outcomes: dict[int, Outcome] = field(default_factory=dict)
    final_sale_tokens: dict[Engine, list[int]] = field(default_factory=dict)
    # The totals less the quantities of the sales, each in one snapshot.
    sale_total_errors: list[int] = field(default_factory=list)

    def write_json(self, path: Path) -> None:
        path.write_text(json.dumps(vars(self), default=dataclasses.asdict))
