"""Readers that record a summary of every table, in one statement, from one engine."""

import random
import re
import time
from collections import deque
from multiprocessing.synchronize import Event

import adbc_driver_manager
import duckdb
import psycopg

from faults.duckdb_process import DuckDbProcess
from harness import Cluster, Engine
from harness.engines import UNEXPECTED_ERROR_PATTERN, Row
from stress.connection import get_error_code
from stress.records import Machine, RecordWriter

READERS = ("postgres", "query-server", "position", "catalog", "old-attachment", "transaction")
FLIGHT_TIMEOUT_SECONDS = 100
POSITION_COUNT = 4
# Exceeds the retention of a local cluster, so that only the lease keeps the files of the snapshot.
TRANSACTION_SECONDS = 40
# The name and the aggregates of each table. `history.sql` computes the same ones from the receipts.
TOTALS = {
    "customers": ("sum(version)", "sum(checksum)", "sum(balance) * 100"),
    "products": ("sum(version)", "sum(checksum)", "0"),
    "orders": ("sum(checksum)", "sum(total_amount) * 100", "sum(refunded_amount) * 100"),
    "order_lines": ("sum(unit_price) * 100", "0", "0"),
    "refunds": ("sum(amount) * 100", "sum(order_id)", "0"),
    "cart_items": ("sum(customer_id)", "0", "0"),
    "coupons": ("sum(token)", "0", "0"),
    "events": ("sum(token)", "0", "0"),
}


def format_select(table_name: str, session: str, aggregates: tuple[str, ...]) -> str:
    columns = ", ".join(f"CAST(coalesce({text}, 0) AS bigint) AS value_{i}" for i, text in enumerate(aggregates))
    return f"SELECT '{table_name}' AS name, {session} AS session, count(*) AS n, {columns} FROM stress.{table_name}"


SNAPSHOT_QUERY = " UNION ALL ".join(
    [
        format_select("receipts", "session", ("max(sequence)", "sum(sequence)", "sum(amount)")) + " GROUP BY session",
        *(format_select(table_name, "0", aggregates) for table_name, aggregates in TOTALS.items()),
    ]
)


class SnapshotReader:
    def __init__(self, cluster: Cluster, machine: Machine, name: str) -> None:
        self.cluster, self.machine, self.name = cluster, machine, name
        self.cluster.flight_timeout_seconds = FLIGHT_TIMEOUT_SECONDS
        self.writer = RecordWriter(machine, name)
        self.duckdb: DuckDbProcess | None = None
        self.is_attached = False
        self.positions: deque[tuple[int, int, int]] = deque(maxlen=POSITION_COUNT)
        self.transaction: psycopg.Connection[Row] | None = None
        self.transaction_deadline = 0.0
        self.transaction_rows: list[Row] = []
        # The node of the current read, and when its position, transaction or attachment began.
        self.compute_index, self.start_time = 0, 0

    def choose_compute_index(self) -> int:
        self.compute_index = self.choose_node_index("compute")
        return self.compute_index

    def choose_node_index(self, role: str) -> int:
        return random.randrange(len(self.cluster.get_node_names(role)))

    def add_snapshot(self, engine: Engine, times: tuple[int, int], rows: list[Row], lsn: int | None = None) -> None:
        self.writer.add_json(
            "snapshots",
            machine=self.machine.index,
            reader=self.name,
            engine=engine,
            start_time=times[0],
            end_time=times[1],
            lsn=lsn,
            receipts=[row[1:] for row in rows if row[0] == "receipts"],
            totals=[{"name": row[0], "aggregates": row[2:]} for row in rows if row[0] != "receipts"],
        )

    def read_newest(self, engine: Engine, compute_index: int) -> None:
        start_time = self.machine.get_time()
        rows = self.cluster.query(SNAPSHOT_QUERY, engine, compute_index)
        self.add_snapshot(engine, (start_time, self.machine.get_time()), rows)

    def read_position(self) -> None:
        """Reads an earlier LSN, whose rows have since moved to another tier. Its times are those of taking the LSN."""
        compute_index = self.choose_compute_index()
        if not self.positions or random.random() < 0.3:
            with self.cluster.connect_postgres(compute_index) as connection:
                start_time = self.machine.get_time()
                [(lsn,)] = connection.execute("SELECT waterline.current_lsn()")
                self.positions.append((start_time, self.machine.get_time(), lsn))
        start_time, end_time, lsn = random.choice(self.positions)
        self.start_time = start_time
        engine: Engine = "postgres" if random.random() < 0.3 else "query-server"
        rows = self.cluster.query(SNAPSHOT_QUERY, engine, compute_index, at_lsn=lsn)
        self.add_snapshot(engine, (start_time, end_time), rows, lsn)

    def read_in_transaction(self) -> None:
        """Repeats the query in one REPEATABLE READ transaction, while its files are compacted and collected."""
        if self.transaction and time.monotonic() < self.transaction_deadline:
            # An error ends the transaction.
            deadline, self.transaction_deadline = self.transaction_deadline, 0
            if sorted(self.transaction.execute(SNAPSHOT_QUERY)) != self.transaction_rows:
                self.writer.add_error("postgres", "wrong", "the snapshot of a transaction has changed", None, 0)
            self.transaction_deadline = deadline
            return
        if self.transaction:
            self.transaction.close()
        self.start_time = self.machine.get_time()
        self.transaction = self.cluster.connect_postgres(self.choose_compute_index())
        self.transaction.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        start_time = self.machine.get_time()
        self.transaction_rows = sorted(self.transaction.execute(SNAPSHOT_QUERY))
        self.transaction_deadline = time.monotonic() + TRANSACTION_SECONDS
        self.add_snapshot("postgres", (start_time, self.machine.get_time()), self.transaction_rows)

    def read_catalog(self) -> None:
        """The reader `old-attachment` keeps its attachment until a query on it fails."""
        was_attached, self.is_attached = self.is_attached, False
        if self.duckdb is None or not self.duckdb.is_alive():
            self.duckdb = DuckDbProcess(self.cluster)
        if not was_attached:
            self.duckdb.send_request(metadata_index=self.choose_node_index("metadata"))
        start_time = self.machine.get_time()
        rows = self.duckdb.send_request(sql=SNAPSHOT_QUERY)
        self.add_snapshot("duckdb", (start_time, self.machine.get_time()), rows)
        self.is_attached = self.name == "old-attachment"

    def read_snapshot(self) -> None:
        if not (self.transaction or self.is_attached):
            self.start_time = self.machine.get_time()
        try:
            match self.name:
                case "postgres" | "query-server":
                    self.read_newest(self.name, self.choose_compute_index())
                case "position":
                    self.read_position()
                case "transaction":
                    self.read_in_transaction()
                case _:
                    self.read_catalog()
        except psycopg.Error as error:
            self.writer.add_error("postgres", get_error_code(error), str(error), self.compute_index, self.start_time)
        except (duckdb.Error, adbc_driver_manager.Error, OSError) as error:
            code = "unexpected" if re.search(UNEXPECTED_ERROR_PATTERN, str(error)) else type(error).__name__
            self.writer.add_error("analytics", code, str(error), None, self.start_time)


def run_reader(cluster: Cluster, machine: Machine, name: str, interval_seconds: float, stop_event: Event) -> None:
    reader = SnapshotReader(cluster, machine, name)
    try:
        while not stop_event.wait(random.uniform(0, 2 * interval_seconds)):
            reader.read_snapshot()
    finally:
        reader.writer.close()
        if reader.duckdb:
            reader.duckdb.close()
