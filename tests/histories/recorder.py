"""Runs the planned transactions on concurrent connections, and records what each one saw and when."""

import json
import time
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

import psycopg
from psycopg.types.json import Jsonb

from harness.engines import Row
from histories.model import History, Interval, Key, Level, Operation, Style, Transaction, Value
from histories.statements import PARAMETERS, ROLLBACK_SQLSTATE, SCHEMA, STATEMENTS

CLIENT_COUNT = 12
# Serialization failure, deadlock, lock timeout and duplicate key. Any other error ends the test.
ABORT_SQLSTATES = ("40001", "40P01", "55P03", "23505")
BACKGROUND_INTERVAL_SECONDS = 0.5

Connection = psycopg.Connection[Row]


def get_arguments(operation: Operation) -> dict[str, int | None]:
    keys = operation.keys
    values = keys[0].id, keys[-1].id, operation.category, operation.version, operation.new_category
    return dict(zip(PARAMETERS, values, strict=True))


def add_row(operation: Operation, row_id: int, versions: list[int] | None, category: int | None) -> None:
    key = Key(operation.keys[0].table, row_id)
    assert key not in operation.rows, f"{operation} returned {key} twice"
    operation.rows[key] = None if versions is None else Value(tuple(versions), category)


class Client:
    def __init__(self, connection: Connection, level: Level, is_binding_parameters: bool) -> None:
        connection.execute(f"SET default_transaction_isolation = '{level}'")
        self.level = level
        # The extended protocol with prepared statements, or the simple protocol.
        self.cursor = connection.cursor() if is_binding_parameters else psycopg.ClientCursor(connection)

    def execute(self, sql: str, arguments: Any = None) -> Interval:
        start = time.monotonic_ns()
        self.cursor.execute(sql, arguments)
        return Interval(start, time.monotonic_ns())

    def run_operation(self, operation: Operation) -> None:
        sql = STATEMENTS[operation.statement_name].sql.format(**{name: f"%({name})s::int" for name in PARAMETERS})
        operation.interval = self.execute(sql, get_arguments(operation))
        for row in self.cursor.fetchall():
            add_row(operation, *row)

    def run_interactively(self, transaction: Transaction, operations: list[Operation]) -> None:
        self.execute("BEGIN; SET LOCAL lock_timeout = 20" if transaction.has_lock_timeout else "BEGIN")
        for operation in operations:
            if operation.is_undone:
                self.execute("SAVEPOINT undone")
            if operation.is_call:
                self.call_function([operation], ends_with_rollback=False)
            else:
                self.run_operation(operation)
            transaction.operations.append(operation)
            if operation.is_undone:
                self.execute("ROLLBACK TO undone")
        if not transaction.ends_with_rollback:
            transaction.commit_interval = self.execute("COMMIT")

    def call_function(self, operations: list[Operation], ends_with_rollback: bool) -> None:
        arguments = Jsonb([{"name": operation.statement_name} | get_arguments(operation) for operation in operations])
        start = time.monotonic_ns()
        try:
            self.execute("SELECT run_operations(%s, %s)", [arguments, ends_with_rollback])
            [(results,)] = self.cursor.fetchall()
        except psycopg.Error as error:
            if error.sqlstate != ROLLBACK_SQLSTATE:
                raise
            results = json.loads(str(error.diag.message_primary))
        interval = Interval(start, time.monotonic_ns())
        for index, *row in results:
            add_row(operations[index], *row)
        for operation in operations:
            operation.interval = interval

    def run_transaction(self, transaction: Transaction) -> None:
        operations, transaction.operations, transaction.level = transaction.operations, [], self.level
        try:
            if transaction.style == Style.INTERACTIVE:
                self.run_interactively(transaction, operations)
            elif transaction.style == Style.FUNCTION:
                self.call_function(operations, transaction.ends_with_rollback)
                transaction.operations = operations
                transaction.commit_interval = None if transaction.ends_with_rollback else operations[0].interval
            else:
                self.run_operation(operations[0])
                transaction.operations, transaction.commit_interval = operations, operations[0].interval
        except psycopg.Error as error:
            if error.sqlstate not in ABORT_SQLSTATES:
                raise
            transaction.error = (error.sqlstate, str(error.diag.message_primary))
        self.cursor.connection.rollback()


def create_tables(connection: Connection, history: History) -> None:
    connection.execute(SCHEMA if history.has_primary_keys else SCHEMA.replace("PRIMARY KEY", "UNIQUE"))
    rows = history.initial_rows.items()
    with connection.cursor().copy("COPY lists (id, versions) FROM STDIN") as copy:
        for key, value in (row for row in rows if row[0].table == "lists"):
            copy.write_row((key.id, list(value.versions)))
    with connection.cursor().copy("COPY registers (id, version, category) FROM STDIN") as copy:
        for key, value in (row for row in rows if row[0].table == "registers"):
            copy.write_row((key.id, *value.versions, value.category))


def record_history(
    history: History, urls: Sequence[str], levels: Sequence[Level], background_steps: Iterable[Callable[[], None]] = ()
) -> None:
    """Fills in `history`. The clients take turns in `urls` and `levels`, and `background_steps` run meanwhile."""
    schema = f"history_{uuid.uuid4().hex}"
    # The tables are small, and their indexes would otherwise go unused.
    options = f"-c search_path={schema} -c enable_seqscan=off"
    # Taking the next element of a list iterator is atomic.
    pending_transactions: Iterator[Transaction] = iter(history.transactions[:-1])

    def run_client(index: int) -> None:
        with psycopg.connect(urls[index % len(urls)], autocommit=True, options=options) as connection:
            client = Client(connection, levels[index // len(urls) % len(levels)], index % 5 != 0)
            for transaction in pending_transactions:
                client.run_transaction(transaction)

    with psycopg.connect(urls[0], autocommit=True, options=options) as connection:
        connection.execute(f"CREATE SCHEMA {schema}")
        create_tables(connection, history)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [executor.submit(run_client, index) for index in range(CLIENT_COUNT)]
            for run_step in background_steps:
                if not wait(futures, BACKGROUND_INTERVAL_SECONDS).not_done:
                    break
                run_step()
        for future in futures:
            future.result()
        Client(connection, levels[0], True).run_transaction(history.transactions[-1])
