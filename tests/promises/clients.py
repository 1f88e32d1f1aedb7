"""The clients of the feature history. Each runs one operation per call, and appends what it observed."""

import itertools
import random
import time
from collections.abc import Iterator

import psycopg

from faults.clients import is_outcome_unknown
from harness import Cluster
from harness.engines import Row
from promises.model import (
    COUNTER_COUNT,
    LOAD_COUNT,
    LOAD_ROW_COUNT,
    CounterState,
    History,
    Listener,
    LoadRead,
    Read,
    Ticket,
    Write,
)

# Only the first of them is ever locked for longer than the 1 s after which a waiting increment expires.
HOT_COUNTER_COUNT = 3
KEY_QUERY = "SELECT counter, total, event_count FROM counters WHERE counter = %s"
REPORT_QUERY = """
    SELECT counter, CAST(sum(amount) AS bigint) AS total, count(*) AS event_count FROM events GROUP BY counter
    UNION ALL SELECT counter, total, event_count FROM counters WHERE event_count > 0"""


class Client:
    def __init__(self, cluster: Cluster, history: History, generator: random.Random, compute_index: int) -> None:
        self.cluster, self.history, self.generator, self.compute_index = cluster, history, generator, compute_index
        self.connection: psycopg.Connection[Row] | None = None

    def get_connection(self) -> psycopg.Connection[Row]:
        """Keeps the connection after an error if it is usable, as applications do."""
        if self.connection is None or self.connection.closed:
            self.connection = self.cluster.connect_postgres(self.compute_index)
        if self.connection.info.transaction_status != psycopg.pq.TransactionStatus.IDLE:
            self.connection.execute("ROLLBACK")
        return self.connection

    def choose_counter(self) -> int:
        return self.generator.randrange(self.generator.choice([HOT_COUNTER_COUNT, COUNTER_COUNT]))

    def close(self) -> None:
        if self.connection:
            self.connection.close()

    def run_operation(self) -> None:
        raise NotImplementedError


class Writer(Client):
    tokens: Iterator[int] = itertools.count(1)
    form = "increment"

    def run_operation(self) -> None:
        connection, token, amount = self.get_connection(), next(self.tokens), self.generator.randrange(1, 10**6)
        is_notifying = self.generator.random() < 0.25
        write = Write(
            token, self.form, self.compute_index, self.choose_counter(), amount, is_notifying, time.monotonic()
        )
        self.history.writes.append(write)
        try:
            self.send_write(connection, write)
        except psycopg.Error as error:
            if not is_outcome_unknown(error):
                write.outcome = "failed"
            raise
        finally:
            write.end_time = time.monotonic()

    def send_write(self, connection: psycopg.Connection[Row], write: Write) -> None:
        write.outcome = "unknown"
        arguments = [write.token, write.counter, write.amount, write.is_notifying]
        connection.execute("SELECT add_event(%s::bigint, %s::int, %s::bigint, %s)", arguments)
        write.outcome = "committed"


class BlockWriter(Writer):
    """Computes the new row itself in a READ COMMITTED block, so only its row lock prevents a lost update."""

    form = "block"
    lock_durations: tuple[float, ...] = (0, 0, 0, 0.02, 0.2)

    def choose_counter(self) -> int:
        return self.generator.randrange(1, COUNTER_COUNT)

    def send_write(self, connection: psycopg.Connection[Row], write: Write) -> None:
        connection.execute("BEGIN")
        connection.execute("INSERT INTO events VALUES (%s, %s, %s)", [write.token, write.counter, write.amount])
        [row] = connection.execute(f"{KEY_QUERY} FOR UPDATE", [write.counter])
        write.locked_state = state = CounterState(*row)
        time.sleep(self.generator.choice(self.lock_durations))
        [(write.ticket,)] = connection.execute("SELECT nextval('tickets')")
        new_values = [state.total + write.amount, state.event_count + 1, write.counter]
        connection.execute("UPDATE counters SET total = %s, event_count = %s WHERE counter = %s", new_values)
        if self.generator.random() < 0.2:
            connection.execute("SAVEPOINT discarded")
            connection.execute("SELECT add_event(%s::bigint, %s::int, 1, true)", [-write.token, write.counter])
            connection.execute("ROLLBACK TO discarded")
        [row] = connection.execute(KEY_QUERY, [write.counter])
        write.own_state = CounterState(*row)
        if write.is_notifying:
            connection.execute("SELECT pg_notify('events', %s)", [str(write.token)])
        if self.generator.random() < 0.1:
            connection.execute("ROLLBACK")
            return
        write.outcome = "unknown"
        write.outcome = "committed" if connection.execute("COMMIT").statusmessage == "COMMIT" else "failed"


class SlowBlockWriter(BlockWriter):
    """Holds a hot counter across failovers, and until the increments behind it expire and repeat."""

    form = "slow block"
    lock_durations = (1.2, 1.5, 3.2)

    def choose_counter(self) -> int:
        return 0


class KeyReader(Client):
    def run_operation(self) -> None:
        connection = self.get_connection()
        counter = self.generator.choice(self.history.writes[-20:]).counter if self.history.writes else 0
        start_time = time.monotonic()
        [row] = connection.execute(KEY_QUERY, [counter])
        self.history.reads.append(Read("key", start_time, time.monotonic(), [CounterState(*row)]))


class ReportReader(Client):
    def run_operation(self) -> None:
        connection = self.get_connection()
        connection.execute("SET waterline.offload_min_rows = 0")
        start_time = time.monotonic()
        states = [CounterState(*row) for row in connection.execute(REPORT_QUERY)]
        self.history.reads.append(Read("report", start_time, time.monotonic(), states))


class TicketReader(Client):
    def run_operation(self) -> None:
        connection, start_time = self.get_connection(), time.monotonic()
        [(value,)] = connection.execute("SELECT nextval('tickets')")
        self.history.tickets.append(Ticket(start_time, time.monotonic(), value))


class NotificationReader(Client):
    def run_operation(self) -> None:
        if self.connection is None or self.connection.closed:
            self.connection, tokens = None, list[int]()
            connection = self.cluster.connect_postgres(self.compute_index)
            connection.add_notify_handler(lambda notification: tokens.append(int(notification.payload)))
            connection.execute("LISTEN events")
            self.connection, self.listener = connection, Listener(time.monotonic(), tokens)
            self.history.listeners.append(self.listener)
        start_time = time.monotonic()
        # It fails without a read position, whereas the wait for notifications ends after 10 s.
        self.connection.execute(KEY_QUERY, [0])
        self.listener.last_statement_time = start_time


class LoadReader(Client):
    def run_operation(self) -> None:
        self.read_table(
            min(self.history.confirmed_load_count - self.generator.randrange(2), LOAD_COUNT - 1) % LOAD_COUNT
        )

    def read_table(self, table_number: int) -> int:
        """Returns the row count."""
        is_confirmed = table_number < self.history.confirmed_load_count
        query = f"SELECT count(*), coalesce(sum(value), 0) FROM loaded_{table_number}"
        [(row_count, value_sum)] = self.get_connection().execute(query)
        self.history.load_reads.append(LoadRead(table_number, is_confirmed, row_count, value_sum))
        return int(row_count)


class Loader(LoadReader):
    """Repeats `waterline load` until the table has its rows, and continues with the next table."""

    def run_operation(self) -> None:
        path, table_number = self.cluster.directory / "load.csv", self.history.confirmed_load_count
        if not path.exists():
            path.write_text("".join(f"{index},{index * 7 % LOAD_ROW_COUNT}\n" for index in range(LOAD_ROW_COUNT)))
        if table_number < LOAD_COUNT:
            if self.read_table(table_number) == 0:
                self.cluster.run_command("load", "--task-size=4KiB", "--jobs=2", f"loaded_{table_number}", path)
            self.history.confirmed_load_count += 1
