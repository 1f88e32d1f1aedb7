"""The fault test's checker accepts a correct history, and names the promise that each planted defect breaks."""

import pytest

from faults.checker import check_history
from faults.history import (
    ACCOUNT_COUNT,
    BULK_ROW_COUNT,
    AccountState,
    ClientError,
    History,
    PointRead,
    SessionSummary,
    Snapshot,
    Transfer,
    TransferKey,
    TransferRead,
    TransferRow,
)
from harness import ENGINES

# (key, source, target, amount, start time, end time). The last two are concurrent and share no account.
TRANSFERS = [
    (TransferKey(1, 1), 1, 2, 10, 0, 1),
    (TransferKey(2, 1), 2, 3, 20, 2, 3),
    (TransferKey(1, 2), 1, 4, 30, 4, 6),
    (TransferKey(3, 1), 5, 6, 40, 4, 6),
]
FAILED_KEY = TransferKey(2, 2)


def replay_transfers(indexes):
    """Returns the accounts, the transfers and their rows after the transfers at `indexes`."""
    accounts, transfers, rows = [AccountState(account, 0, 0) for account in range(ACCOUNT_COUNT)], [], []
    for index in indexes:
        key, source, target, amount, start_time, end_time = TRANSFERS[index]
        for account, change in ((source, -amount), (target, amount)):
            accounts[account] = AccountState(account, accounts[account].version + 1, accounts[account].balance + change)
        states = [accounts[source], accounts[target]]
        transfers.append(
            Transfer(key, 0, "function", source, target, amount, start_time, end_time, "committed", states)
        )
        rows.append(TransferRow(key, source, target, amount, states[0].version, states[1].version, ticket=index))
    return accounts, transfers, rows


def create_snapshot(engine, time, indexes, lsn=None):
    accounts, _, rows = replay_transfers(indexes)
    sessions = {}
    for (session, sequence), _, _, amount, *_ in rows:
        count, _, sequence_sum, amount_sum = sessions.get(session, (0, 0, 0, 0))
        sessions[session] = SessionSummary(count + 1, sequence, sequence_sum + sequence, amount_sum + amount)
    return Snapshot(engine, time, time + 0.1, sessions, accounts, [(0, BULK_ROW_COUNT)], lsn)


def create_history():
    _, transfers, rows = replay_transfers(range(len(TRANSFERS)))
    transfers[1].total_changes["items"] = 5
    return History(
        max_staleness_seconds=10,
        transfers=[
            *transfers,
            Transfer(FAILED_KEY, 0, "read committed", 3, 7, 5, 7, 8, "failed", [AccountState(3, 2, 15)]),
            Transfer(TransferKey(3, 2), 0, "function", 5, 6, 1, 7, 8, "unknown"),
        ],
        snapshots=[
            create_snapshot("postgres", 3.5, [0, 1]),
            create_snapshot("query-server", 5, [0, 1, 2], lsn=30),
            create_snapshot("duckdb", 9, [0]),
            create_snapshot("postgres", 9, [0, 1, 2, 3]),
        ],
        point_reads=[PointRead(7, 8, AccountState(1, 2, -40), outgoing_count=2)],
        errors=[
            ClientError(8, "Writer", "08007", "outcome unknown"),
            ClientError(61, "SnapshotReader", None, "timed out (DeadlineExceeded; DoGet)"),
        ],
        events=[(1, "pause query-0"), (2, "repair query-0"), (20, "pause log-0")],
        final_rows={engine: list(rows) for engine in ENGINES},
        keys_in_files=[row.key for row in rows],
    )


def edit_final_rows(history, edit):
    for rows in history.final_rows.values():
        edit(rows)


def add_snapshot(*arguments, **options):
    return lambda history: history.snapshots.append(create_snapshot(*arguments, **options))


def add_error(time, message):
    return lambda history: history.errors.append(ClientError(time, "SnapshotReader", None, message))


def set_last_row(**fields):
    return lambda history: edit_final_rows(history, lambda rows: rows.append(rows.pop()._replace(**fields)))


DEFECTS = {
    "P1: an acknowledged transfer is lost": lambda history: edit_final_rows(history, list.pop),
    "P2: 2 rows have the key": lambda history: edit_final_rows(history, lambda rows: rows.append(rows[0])),
    "P2: 2 rows have the ticket": set_last_row(ticket=0),
    "P2: lost update on account 5": set_last_row(source_version=2),
    "P2: no client sent": set_last_row(key=TransferKey(9, 9)),
    "P2: duckdb has 3 final rows": lambda history: history.final_rows["duckdb"].pop(),
    "P2: a transfer that was reported as failed": lambda history: setattr(history.transfers[0], "outcome", "failed"),
    "F2: TransferKey(session=2, sequence=2)": lambda history: history.keys_in_files.append(FAILED_KEY),
    "P2: accounts are missing or doubled": lambda history: history.snapshots[2].accounts.append(AccountState(1, 0, 0)),
    "P2: version 1 of account 1 does not match": lambda history: history.snapshots[2].sessions.clear(),
    "P2: bulk_rows has the groups": lambda history: history.snapshots[2].bulk_groups.append((1, 1)),
    "P2: the total of items is 5 by query 0, expected 0": lambda history: history.snapshots[2].totals.append(
        ("items", 5)
    ),
    "P2: the sale totals are off by 3": lambda history: history.sale_total_errors.append(3),
    "P1: duckdb has 0 rows of the committed sale 1": lambda history: vars(history).update(
        sale_outcomes={1: "committed"}, final_sale_tokens={"duckdb": []}
    ),
    "P2: no order of commits explains": add_snapshot("duckdb", 5, [0, 1, 3]),
    "P2: a write acknowledged at 3.000 is missing, and a later one": add_snapshot("duckdb", 9, [0, 2, 3]),
    "P2: a write that started at 2.000 is visible": add_snapshot("postgres", 1.5, [0, 1]),
    "P2: the postgres snapshot at LSN 30": add_snapshot("postgres", 4.5, [0, 1], lsn=30),
    "P3: a write acknowledged at 3.000 is missing": add_snapshot("query-server", 3.5, [0]),
    "P3: the postgres snapshot of 5.500": add_snapshot("postgres", 5.5, [0, 1]),
    "P4: a write acknowledged at 3.000 is missing": add_snapshot("duckdb", 13.5, [0]),
    "P3: AccountState(account=1, version=1, balance=-10) misses": lambda history: history.point_reads.append(
        PointRead(7, 8, AccountState(1, 1, -10), 1)
    ),
    "P2: AccountState(account=3, version=2, balance=15) was never": lambda history: history.point_reads.append(
        PointRead(7, 8, AccountState(3, 2, 15), 1)
    ),
    "P2: a transfer that did not commit was found": lambda history: history.transfer_reads.append(
        TransferRead(7, FAILED_KEY, True)
    ),
    "P3: an acknowledged transfer was not found": lambda history: history.transfer_reads.append(
        TransferRead(2, TRANSFERS[0][0], False)
    ),
    "P2: the index gives a count": lambda history: setattr(history.point_reads[0], "outgoing_count", 1),
    "P3: AccountState(account=3, version=0, balance=0) misses": lambda history: setattr(
        history.transfers[4], "written_states", [AccountState(3, 1, -5)]
    ),
    "P6: no fault explains": lambda history: history.errors.append(ClientError(8, "Writer", "23505", "duplicate")),
    "P6: no fault explains ClientError(time=70": add_error(70, "timed out (DeadlineExceeded; DoGet)"),
    "P6: no fault explains ClientError(time=9": add_error(9, "INTERNAL: a bug (Internal; Prepare)"),
}


def test_correct_history_has_no_violation():
    history = create_history()
    history.snapshots[0].totals.append(("items", 5))
    assert check_history(history) == []


@pytest.mark.parametrize("expected_prefix", DEFECTS)
def test_planted_defect_is_reported(expected_prefix):
    history = create_history()
    DEFECTS[expected_prefix](history)
    violations = check_history(history)
    assert any(violation.startswith(expected_prefix) for violation in violations), violations
