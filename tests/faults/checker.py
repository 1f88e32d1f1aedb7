"""Checks a history against the promises. It uses only what clients sent and received.

The final rows decide which transfers committed. The other checks compare each reply with a replay of those rows.
"""

import bisect
import itertools
import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from faults.history import (
    ACCOUNT_COUNT,
    BULK_ACCOUNT,
    BULK_ROW_COUNT,
    AccountState,
    ClientError,
    History,
    SessionSummary,
    Snapshot,
    Transfer,
    TransferRow,
)
from harness.engines import UNEXPECTED_ERROR_PATTERN

# What a fault may cause: a lost connection or an unknown outcome, a conflict, backpressure, a shutdown, an unavailable
# role or object store, and an expired snapshot. A damaged page or log segment must be repaired without an error.
EXPECTED_SQLSTATE_PREFIXES = ("08", "40001", "53100", "57P0", "58000", "58030", "72000")
# The clients of `batches.py` load the same codes, refer to shipments that others delete, and lock in no fixed order.
EXPECTED_CLIENT_SQLSTATES = {
    "BatchWriter": ("23503", "23505", "40P01"),
    "IndexBuilder": ("40P01",),
    "SaleWriter": ("23505",),
}
# A query server that loses power never replies, so its clients need a timeout.
FLIGHT_TIMEOUT_SECONDS = 60
NEVER = float("inf")


def check_history(history: History) -> list[str]:
    """Returns the violations, each of which starts with the promise that it breaks."""
    violations = [*check_errors(history), *check_sales(history)]
    # The replay is defined only if the final rows are consistent.
    if final_violations := [*check_outcomes(history), *check_versions(history.final_rows["postgres"])]:
        return violations + final_violations
    model = Model(history)
    violations += model.check_writes()
    violations += model.check_point_reads()
    violations += model.check_transfer_reads()
    for snapshot in history.snapshots:
        violations += (f"{text} in {describe_snapshot(snapshot)}" for text in model.check_snapshot(snapshot))
    return [*violations, *check_snapshot_order(history.snapshots)]


def check_sales(history: History) -> Iterator[str]:
    yield from (f"P2: the sale totals are off by {error}" for error in history.sale_total_errors if error)
    allowed_counts = {"committed": {1}, "failed": {0}, "unknown": {0, 1}}
    for engine, tokens in history.final_sale_tokens.items():
        row_counts = Counter(tokens)
        for token, outcome in history.sale_outcomes.items():
            if row_counts[token] not in allowed_counts[outcome]:
                yield f"P1: {engine} has {row_counts[token]} rows of the {outcome} sale {token}"


def describe_snapshot(snapshot: Snapshot) -> str:
    position = "" if snapshot.lsn is None else f" at LSN {snapshot.lsn}"
    return f"the {snapshot.engine} snapshot{position} of {snapshot.start_time:.3f} to {snapshot.end_time:.3f}"


def check_errors(history: History) -> Iterator[str]:
    yield from (f"P6: no fault explains {error}" for error in history.errors if not is_explained(error, history))


def is_explained(error: ClientError, history: History) -> bool:
    if error.sqlstate:
        return error.sqlstate.startswith(EXPECTED_SQLSTATE_PREFIXES + EXPECTED_CLIENT_SQLSTATES.get(error.client, ()))
    if "DeadlineExceeded" in error.message:
        # While another node is down, a query must fail by itself after `retry_timeout_ms`.
        return history.has_external_faults or has_query_server_fault(history, error.time)
    return not re.search(UNEXPECTED_ERROR_PATTERN, error.message)


def has_query_server_fault(history: History, timeout_time: float) -> bool:
    """Returns whether a query server was faulty during the request that timed out at `timeout_time`."""
    events = [(time, text) for time, text in history.events if " query-" in text and time < timeout_time]
    return bool(events) and (
        not events[-1][1].startswith("repair") or events[-1][0] > timeout_time - FLIGHT_TIMEOUT_SECONDS
    )


def check_outcomes(history: History) -> Iterator[str]:
    rows = history.final_rows["postgres"]
    for engine, engine_rows in history.final_rows.items():
        if sorted(engine_rows) != sorted(rows):
            difference = sorted(set(engine_rows) ^ set(rows))[:3]
            yield f"P2: {engine} has {len(engine_rows)} final rows, postgres {len(rows)}; they differ in {difference}"
    for name in ("key", "ticket"):
        counts = Counter(getattr(row, name) for row in rows)
        yield from (f"P2: {count} rows have the {name} {value}" for value, count in counts.items() if count > 1)

    unexplained_rows = {row.key: row for row in rows}
    yield from (
        f"F2: {key} did not commit but is in a file" for key in set(history.keys_in_files) - set(unexplained_rows)
    )
    for transfer in history.transfers:
        row = unexplained_rows.pop(transfer.key, None)
        if row is None:
            if transfer.outcome == "committed":
                yield f"P1: an acknowledged transfer is lost: {transfer}"
        elif transfer.outcome == "failed":
            yield f"P2: a transfer that was reported as failed is committed: {transfer}"
        elif (row.source, row.target, row.amount) != (transfer.source, transfer.target, transfer.amount):
            yield f"P2: {row} differs from {transfer}"
    yield from (f"P2: no client sent {row}" for row in unexplained_rows.values())


def list_account_changes(rows: list[TransferRow]) -> dict[int, list[tuple[int, int, TransferRow]]]:
    """Returns (version, balance change, row) by account, in version order."""
    changes = defaultdict(list)
    for row in rows:
        changes[row.source].append((row.source_version, -row.amount, row))
        changes[row.target].append((row.target_version, row.amount, row))
    return {account: sorted(changes[account]) for account in range(ACCOUNT_COUNT)}


def check_versions(rows: list[TransferRow]) -> Iterator[str]:
    for account, changes in list_account_changes(rows).items():
        for expected_version, (version, _, row) in enumerate(changes, start=1):
            if version != expected_version:
                yield f"P2: lost update on account {account}: {row} has version {version}, expected {expected_version}"
                break


def get_acknowledgement_time(transfer: Transfer) -> float:
    return transfer.end_time if transfer.outcome == "committed" else NEVER


def compute_suffix_minima(values: list[float]) -> list[float]:
    """Element i is the minimum of `values[i:]`. The last element, for the empty suffix, is `NEVER`."""
    return list(itertools.accumulate(reversed(values), min, initial=NEVER))[::-1]


class Chain:
    """Committed transfers in a known order, so that a reply's content is a prefix, given by its length."""

    def __init__(self, transfers: list[Transfer]) -> None:
        self.transfers = transfers
        # By prefix length: when the last included transfer started, and when the first excluded one was acknowledged.
        self.start_times = list(itertools.accumulate((item.start_time for item in transfers), max, initial=-NEVER))
        self.acknowledgement_times = compute_suffix_minima([get_acknowledgement_time(item) for item in transfers])


class Model:
    def __init__(self, history: History) -> None:
        self.history = history
        rows = history.final_rows["postgres"]
        self.transfers = transfers = {transfer.key: transfer for transfer in history.transfers}
        self.rows = {row.key: row for row in rows}
        self.batch_transfers = [transfers[row.key] for row in rows if transfers[row.key].total_changes]

        # Indexed by account, then by version.
        self.account_chains, self.balances, self.outgoing_counts = {}, {}, {}
        for account, changes in list_account_changes(rows).items():
            self.account_chains[account] = Chain([transfers[row.key] for _, _, row in changes])
            self.balances[account] = list(itertools.accumulate((change for _, change, _ in changes), initial=0))
            is_outgoing = (row.source == account for _, _, row in changes)
            self.outgoing_counts[account] = list(itertools.accumulate(map(int, is_outgoing), initial=0))

        # Indexed by session, then by row count minus one.
        self.summaries: dict[int, list[SessionSummary]] = defaultdict(list)
        for row in sorted(rows):
            summaries = self.summaries[row.key.session]
            count, _, sequence_sum, amount_sum = summaries[-1] if summaries else (0, 0, 0, 0)
            sequence = row.key.sequence
            summaries.append(SessionSummary(count + 1, sequence, sequence_sum + sequence, amount_sum + row.amount))

    def is_committed_state(self, state: AccountState) -> bool:
        balances = self.balances.get(state.account, [])
        return 0 <= state.version < len(balances) and balances[state.version] == state.balance

    def check_read(self, state: AccountState, start_time: float, end_time: float) -> Iterator[str]:
        chain = self.account_chains.get(state.account)
        if chain is None or not self.is_committed_state(state):
            yield f"P2: {state} was never committed"
        elif chain.acknowledgement_times[state.version] < start_time:
            yield f"P3: {state} misses a write acknowledged at {chain.acknowledgement_times[state.version]:.3f}"
        elif chain.start_times[state.version] > end_time:
            yield f"P2: {state} has a write that started at {chain.start_times[state.version]:.3f}"

    def check_writes(self) -> Iterator[str]:
        """Even a transfer that fails must have read committed, current rows."""
        for transfer in self.history.transfers:
            row = self.rows.get(transfer.key)
            for account, version, balance in transfer.written_states:
                change = -transfer.amount if account == transfer.source else transfer.amount
                old_state = AccountState(account, version - 1, balance - change)
                texts = self.check_read(old_state, transfer.start_time, transfer.end_time)
                yield from (f"{text} in {transfer}" for text in texts)
                if row and version != (row.source_version if account == row.source else row.target_version):
                    yield f"P2: {row} differs from the reply to {transfer}"

    def check_point_reads(self) -> Iterator[str]:
        for read in self.history.point_reads:
            yield from (f"{text} in {read}" for text in self.check_read(read.state, read.start_time, read.end_time))
            account, version, _ = read.state
            is_counted = read.outgoing_count is not None and self.is_committed_state(read.state)
            if is_counted and read.outgoing_count != self.outgoing_counts[account][version]:
                yield f"P2: the index gives a count other than {self.outgoing_counts[account][version]} in {read}"

    def check_transfer_reads(self) -> Iterator[str]:
        for read in self.history.transfer_reads:
            if read.is_found and read.key not in self.rows:
                yield f"P2: a transfer that did not commit was found by {read}"
            elif not read.is_found and get_acknowledgement_time(self.transfers[read.key]) < read.start_time:
                yield f"P3: an acknowledged transfer was not found by {read}"

    def check_snapshot(self, snapshot: Snapshot) -> Iterator[str]:
        """Yields the first violation."""
        return itertools.islice(itertools.chain(self.check_content(snapshot), self.check_recency(snapshot)), 1)

    def check_content(self, snapshot: Snapshot) -> Iterator[str]:
        """The snapshot must be the result of a set of committed transfers that is closed under their dependencies."""
        for session, summary in snapshot.sessions.items():
            if self.summaries[session][summary.row_count - 1 : summary.row_count] != [summary]:
                yield f"P2: {summary} is no prefix of the commits of session {session}"
        if sorted(state.account for state in snapshot.accounts) != list(range(ACCOUNT_COUNT)):
            yield f"P2: accounts are missing or doubled among {len(snapshot.accounts)} rows"
        yield from (
            f"P2: {state} was never committed" for state in snapshot.accounts if not self.is_committed_state(state)
        )

        def is_excluded(transfer: Transfer) -> bool:
            summary = snapshot.sessions.get(transfer.key.session)
            return summary is None or transfer.key.sequence > summary.max_sequence

        for account, version, _ in snapshot.accounts:
            transfers = self.account_chains[account].transfers
            if version != bisect.bisect_left(transfers, True, key=is_excluded):
                yield f"P2: version {version} of account {account} does not match the visible transfers"
            if account == BULK_ACCOUNT and snapshot.bulk_groups != [(version, BULK_ROW_COUNT)]:
                yield f"P2: bulk_rows has the groups {snapshot.bulk_groups[:4]} at version {version}"
        for index, (table, total) in enumerate(snapshot.totals):
            expected = sum(item.total_changes.get(table, 0) for item in self.batch_transfers if not is_excluded(item))
            if total != expected:
                yield f"P2: the total of {table} is {total} by query {index}, expected {expected}"
        if sum(state.version for state in snapshot.accounts) != 2 * count_transfers(snapshot):
            yield f"P2: the account versions do not add up to twice the {count_transfers(snapshot)} transfers"

    def check_recency(self, snapshot: Snapshot) -> Iterator[str]:
        prefixes = [(self.account_chains[state.account], state.version) for state in snapshot.accounts]
        last_start_time = max(chain.start_times[length] for chain, length in prefixes)
        missed_time = min(chain.acknowledgement_times[length] for chain, length in prefixes)
        if missed_time < last_start_time:
            yield f"P2: a write acknowledged at {missed_time:.3f} is missing, and a later one is visible"
        if last_start_time > snapshot.end_time:
            yield f"P2: a write that started at {last_start_time:.3f} is visible"
        if snapshot.engine != "duckdb" and missed_time < snapshot.start_time:
            yield f"P3: a write acknowledged at {missed_time:.3f} is missing"
        if missed_time < snapshot.start_time - self.history.max_staleness_seconds:
            yield f"P4: a write acknowledged at {missed_time:.3f} is missing"


def count_transfers(snapshot: Snapshot) -> int:
    return sum(summary.row_count for summary in snapshot.sessions.values())


def is_prefix(earlier: Snapshot, later: Snapshot) -> bool:
    empty = SessionSummary(0, 0, 0, 0)
    return all(summary <= later.sessions.get(session, empty) for session, summary in earlier.sessions.items())


def check_snapshot_order(snapshots: list[Snapshot]) -> Iterator[str]:
    """All snapshots, from all engines, must be prefixes of one order, which agrees with LSNs and with real time."""
    ordered = sorted(snapshots, key=count_transfers)
    for earlier, later in itertools.pairwise(ordered):
        if not is_prefix(earlier, later):
            yield f"P2: no order of commits explains {describe_snapshot(earlier)} and {describe_snapshot(later)}"

    positioned = sorted((item for item in ordered if item.lsn is not None), key=lambda item: item.lsn or 0)
    for earlier, later in itertools.pairwise(positioned):
        if not is_prefix(earlier, later) or (earlier.lsn == later.lsn and not is_prefix(later, earlier)):
            yield f"P2: {describe_snapshot(earlier)} contradicts {describe_snapshot(later)}"

    counts = [count_transfers(snapshot) for snapshot in ordered]
    end_times = compute_suffix_minima([snapshot.end_time for snapshot in ordered])
    for snapshot, count in zip(ordered, counts, strict=True):
        if snapshot.engine != "duckdb" and end_times[bisect.bisect_right(counts, count)] < snapshot.start_time:
            yield f"P3: {describe_snapshot(snapshot)} is older than a snapshot that was returned before it"
