"""The clients of the fault test. Each runs one operation per call, and appends what it observed to the history."""

import itertools
import random
import time
from collections.abc import Iterator
from typing import Any

import psycopg

from faults.duckdb_process import DuckDbProcess
from faults.history import (
    ACCOUNT_COUNT,
    BULK_ACCOUNT,
    ITEM_COUNT,
    PARCELS_PER_SHIPPED_PARCEL,
    AccountState,
    History,
    PointRead,
    SessionSummary,
    Snapshot,
    Transfer,
    TransferKey,
    TransferRead,
)
from harness import Cluster, Engine
from harness.engines import Row
from harness.sessions import count_idle_executors

HOT_ACCOUNT_COUNT = 8
ROLLBACK_PROBABILITY = 0.1
FORMS = ("function", "function", "function with read", "read committed", "repeatable read", "serializable")
SNAPSHOT_QUERY = """
    SELECT 0 AS kind, session AS id, count(*) AS a, CAST(max(sequence) AS bigint) AS b,
           CAST(sum(sequence) AS bigint) AS c, CAST(sum(amount) AS bigint) AS d FROM transfers GROUP BY session
    UNION ALL SELECT 1 AS kind, account, version, balance, 0 AS c, 0 AS d FROM accounts
    UNION ALL SELECT 2 AS kind, 0 AS id, version, count(*), 0 AS c, 0 AS d FROM bulk_rows GROUP BY version"""
# Each reads the total of a table in another way: whole, with a pushed filter, or through an index.
TOTAL_QUERIES = (
    ("items", f"sum(checksum * (1 + item % 1000)) + count(*) - {ITEM_COUNT}", "items"),
    ("items", "sum(checksum * (1 + item % 1000))", "items WHERE checksum > 0"),
    ("shipments", "sum(checksum)", "shipments"),
    ("parcels", "sum(checksum)", "(SELECT max(checksum) AS checksum FROM parcels GROUP BY code) AS codes"),
    ("parcels", "sum(checksum)", "parcels WHERE checksum > 0"),
    ("parcels", "sum(checksum)", "parcels WHERE code >= 0"),
    (
        "parcels",
        f"{PARCELS_PER_SHIPPED_PARCEL} * sum(p.checksum)",
        "shipments AS s LEFT JOIN parcels AS p ON p.shipment = s.shipment",
    ),
)
FULL_SNAPSHOT_QUERY = SNAPSHOT_QUERY + "".join(
    f" UNION ALL SELECT 3 AS kind, {index} AS id, CAST(coalesce({total}, 0) AS bigint) AS a, 0 AS b, 0 AS c, 0 AS d"
    f" FROM {source}"
    for index, (_, total, source) in enumerate(TOTAL_QUERIES)
)
FULL_SNAPSHOT_PROBABILITY = 0.1


def format_marker(key: TransferKey) -> str:
    return f"transfer-{key.session}-{key.sequence}"


def list_arguments(transfer: Transfer) -> list[int | str]:
    return [*transfer.key, transfer.source, transfer.target, transfer.amount, format_marker(transfer.key)]


def choose_account(generator: random.Random) -> int:
    """Half of the choices contend for a few accounts. The others are often evicted."""
    return generator.randrange(1, 1 + HOT_ACCOUNT_COUNT if generator.random() < 0.5 else ACCOUNT_COUNT)


def is_outcome_unknown(error: psycopg.Error) -> bool:
    """The connection was lost, the server was shut down, or it said so. Every other error promises a rollback."""
    return error.sqlstate is None or error.sqlstate.startswith(("08", "57P"))


class Client:
    def __init__(self, cluster: Cluster, history: History, generator: random.Random, compute_index: int = 0) -> None:
        self.cluster, self.history, self.generator, self.compute_index = cluster, history, generator, compute_index
        self.connection: psycopg.Connection[Row] | None = None

    def get_connection(self) -> psycopg.Connection[Row]:
        """Keeps the connection after an error if it is usable, as applications do."""
        if self.connection and self.connection.info.transaction_status != psycopg.pq.TransactionStatus.IDLE:
            connection, self.connection = self.connection, None
            if not connection.closed:
                connection.rollback()
                self.connection = connection
        self.connection = self.connection or self.cluster.connect_postgres(self.compute_index)
        return self.connection

    def choose_snapshot_query(self) -> str:
        return FULL_SNAPSHOT_QUERY if self.generator.random() < FULL_SNAPSHOT_PROBABILITY else SNAPSHOT_QUERY

    def close(self) -> None:
        if self.connection:
            self.connection.close()

    def run_operation(self) -> None:
        raise NotImplementedError


class Writer(Client):
    session_ids: Iterator[int] = itertools.count(1)

    def __init__(self, *arguments: Any, is_bulk: bool = False) -> None:
        super().__init__(*arguments)
        self.is_bulk = is_bulk
        self.key = TransferKey(next(self.session_ids), 0)

    def create_transfer(self) -> Transfer:
        self.key = self.key._replace(sequence=self.key.sequence + 1)
        source = target = BULK_ACCOUNT if self.is_bulk else choose_account(self.generator)
        while target == source:
            target = choose_account(self.generator)
        form = "bulk" if self.is_bulk else self.generator.choice(FORMS)
        amount = self.generator.randrange(1, 1_000_000)
        return Transfer(self.key, self.compute_index, form, source, target, amount, time.monotonic())

    def run_operation(self) -> None:
        connection = self.get_connection()
        if self.key.sequence > 20 and not self.history.idle_executor_count:
            self.history.idle_executor_count = count_idle_executors(connection)
        transfer = self.create_transfer()
        self.history.transfers.append(transfer)
        try:
            if transfer.form in ("function", "hot function"):
                self.call_function(connection, transfer)
            elif transfer.form == "function with read":
                self.call_function_with_read(connection, transfer)
            else:
                self.run_statements(connection, transfer)
        except psycopg.Error as error:
            if not is_outcome_unknown(error):
                transfer.outcome = "failed"
            raise
        finally:
            transfer.end_time = time.monotonic()
            if transfer.outcome == "unknown":
                self.key = TransferKey(next(self.session_ids), 0)

    def call_function(self, connection: psycopg.Connection[Row], transfer: Transfer) -> None:
        rows = connection.execute("SELECT * FROM transfer(%s, %s, %s, %s, %s, %s)", list_arguments(transfer)).fetchall()
        transfer.written_states, transfer.outcome = [AccountState(*row) for row in rows], "committed"

    def call_function_with_read(self, connection: psycopg.Connection[Row], transfer: Transfer) -> None:
        """Reads an account of one of the last transfers, which the row cache is the least likely to have current."""
        arguments = [self.generator.choice(self.history.transfers[-20:]).target, *list_arguments(transfer)]
        rows = connection.execute("SELECT * FROM read_and_transfer(%s, %s, %s, %s, %s, %s, %s)", arguments)
        read_state, *transfer.written_states = (AccountState(*row) for row in rows)
        transfer.outcome = "committed"
        self.history.point_reads.append(PointRead(transfer.start_time, time.monotonic(), read_state, None))

    def run_statements(self, connection: psycopg.Connection[Row], transfer: Transfer) -> None:
        # It cannot commit before COMMIT is sent.
        transfer.outcome = "failed"
        has_snapshot = transfer.form in ("repeatable read", "serializable")
        connection.execute(f"BEGIN ISOLATION LEVEL {transfer.form if has_snapshot else 'read committed'}")
        self.write_other_tables(connection, transfer)
        for account in sorted((transfer.source, transfer.target)):
            change = -transfer.amount if account == transfer.source else transfer.amount
            transfer.written_states.append(update_account(connection, account, change, has_snapshot))
        versions = {state.account: state.version for state in transfer.written_states}
        marker = format_marker(transfer.key)
        if self.is_bulk:
            connection.execute("UPDATE bulk_rows SET version = %s, marker = %s", [versions[BULK_ACCOUNT], marker])
        values = [
            transfer.source,
            transfer.target,
            transfer.amount,
            versions[transfer.source],
            versions[transfer.target],
        ]
        connection.execute(
            "INSERT INTO transfers VALUES (%s, %s, %s, %s, %s, %s, %s, %s)", [*transfer.key, *values, marker]
        )
        if self.generator.random() < ROLLBACK_PROBABILITY:
            connection.execute("ROLLBACK")
            return
        transfer.outcome = "unknown"
        transfer.outcome = "committed" if connection.execute("COMMIT").statusmessage == "COMMIT" else "failed"

    def write_other_tables(self, connection: psycopg.Connection[Row], transfer: Transfer) -> None:
        """Runs in the transfer's transaction, before it locks its accounts."""


class HotRowWriter(Writer):
    """Calls the function on one target account. That is its last lock, so the previous holder can hand it over."""

    def create_transfer(self) -> Transfer:
        transfer = super().create_transfer()
        transfer.form, transfer.target = "hot function", ACCOUNT_COUNT - 1
        transfer.source = self.generator.randrange(1 + HOT_ACCOUNT_COUNT, transfer.target)
        return transfer


def update_account(connection: psycopg.Connection[Row], account: int, change: int, has_snapshot: bool) -> AccountState:
    """With a snapshot, the client computes the new row, so only the isolation level prevents a lost update."""
    if has_snapshot:
        [(version, balance)] = connection.execute("SELECT version, balance FROM accounts WHERE account = %s", [account])
        assignments, parameters = "version = %s, balance = %s", [version + 1, balance + change]
    else:
        assignments, parameters = "version = version + 1, balance = balance + %s", [change]
    [row] = connection.execute(
        f"UPDATE accounts SET {assignments} WHERE account = %s RETURNING *", [*parameters, account]
    )
    return AccountState(*row)


class PointReader(Client):
    def run_operation(self) -> None:
        connection, start_time = self.get_connection(), time.monotonic()
        [(*state, outgoing_count)] = connection.execute(
            "SELECT *, (SELECT count(*) FROM transfers WHERE source = account) FROM accounts WHERE account = %s",
            [choose_account(self.generator)],
        )
        self.history.point_reads.append(PointRead(start_time, time.monotonic(), AccountState(*state), outgoing_count))


class KeyReader(Client):
    """Reads one row of a recent transfer by its key, which runs beside the request for a position."""

    def run_operation(self) -> None:
        if not self.history.transfers:
            return
        connection, transfer = self.get_connection(), self.generator.choice(self.history.transfers[-30:])
        start_time = time.monotonic()
        if self.generator.random() < 0.5:
            cursor = connection.execute("SELECT FROM transfers WHERE session = %s AND sequence = %s", transfer.key)
            self.history.transfer_reads.append(TransferRead(start_time, transfer.key, cursor.rowcount > 0))
        else:
            [row] = connection.execute("SELECT * FROM accounts WHERE account = %s", [transfer.source])
            self.history.point_reads.append(PointRead(start_time, time.monotonic(), AccountState(*row), None))


def create_snapshot(
    engine: Engine, start_time: float, end_time: float, rows: list[Row], lsn: int | None = None
) -> Snapshot:
    sessions = {row[1]: SessionSummary(*row[2:]) for row in rows if row[0] == 0}
    accounts = [AccountState(*row[1:4]) for row in rows if row[0] == 1]
    bulk_groups = [row[2:4] for row in rows if row[0] == 2]
    totals = [(TOTAL_QUERIES[row[1]][0], row[2]) for row in sorted(rows) if row[0] == 3]
    return Snapshot(engine, start_time, end_time, sessions, accounts, bulk_groups, lsn, totals)


class SnapshotReader(Client):
    """Reads the newest state, from PostgreSQL or the query server."""

    def __init__(self, *arguments: Any, engine: Engine) -> None:
        super().__init__(*arguments)
        self.engine = engine

    def run_operation(self) -> None:
        start_time = time.monotonic()
        rows = self.cluster.query(self.choose_snapshot_query(), self.engine, self.compute_index)
        self.history.snapshots.append(create_snapshot(self.engine, start_time, time.monotonic(), rows))


class CatalogReader(Client):
    """Attaches DuckDB to any catalog, and keeps some attachments so that their positions become stale."""

    engine: DuckDbProcess | None = None
    is_attached = False

    def run_operation(self) -> None:
        was_attached, self.is_attached = self.is_attached, False
        if self.engine is None or not self.engine.is_alive():
            self.close()
            self.engine, was_attached = DuckDbProcess(self.cluster), False
        if not was_attached or self.generator.random() < 0.2:
            catalog_count = len(self.cluster.get_node_names("metadata"))
            self.engine.send_request(metadata_index=self.generator.randrange(catalog_count))
        start_time = time.monotonic()
        rows = [tuple(row) for row in self.engine.send_request(sql=self.choose_snapshot_query())]
        self.history.snapshots.append(create_snapshot("duckdb", start_time, time.monotonic(), rows))
        self.is_attached = True

    def close(self) -> None:
        if self.engine:
            self.engine.close()


class PositionReader(Client):
    """Reads at recent positions again and again, while they move through the tiers."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.positions: list[tuple[float, float, int]] = []

    def run_operation(self) -> None:
        if not self.positions or self.generator.random() < 0.3:
            connection, start_time = self.get_connection(), time.monotonic()
            [(lsn,)] = connection.execute("SELECT waterline.current_lsn()")
            self.positions = [*self.positions[-7:], (start_time, time.monotonic(), lsn)]
        start_time, end_time, lsn = self.generator.choice(self.positions)
        engine: Engine = "postgres" if self.generator.random() < 0.5 else "query-server"
        rows = self.cluster.query(self.choose_snapshot_query(), engine, self.compute_index, at_lsn=lsn)
        self.history.snapshots.append(create_snapshot(engine, start_time, end_time, rows, lsn))
