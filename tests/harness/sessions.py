"""PostgreSQL sessions whose statements run in the background, so that a test can interleave them."""

import uuid
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import psycopg

from harness.cluster import Cluster
from harness.engines import Row
from harness.oracle import Outcome, run_statement
from harness.polling import wait_until

STATEMENT_TIMEOUT_SECONDS = 60
# Makes the current transaction block hold its backend until it ends.
KEEP_BACKEND = "DECLARE backend_holder CURSOR FOR SELECT"


class Session:
    def __init__(self, stack: ExitStack, cluster: Cluster, compute_index: int, schema: str) -> None:
        self.cluster, self.compute_index = cluster, compute_index
        self.executor = stack.enter_context(ThreadPoolExecutor(1))
        self.stack, self.schema = stack, schema
        self.connect()

    def connect(self) -> None:
        """Also replaces a connection that a FATAL error has ended."""
        self.connection = self.cluster.connect_postgres(self.compute_index)
        self.pid = self.connection.info.backend_pid
        self.stack.callback(self.connection.close)
        self.stack.callback(self.connection.cancel_safe)
        self.connection.execute(f"SET search_path = {self.schema}".encode())

    def start(self, sql: str) -> Future[Outcome]:
        return self.executor.submit(run_statement, self.connection, sql)

    def is_blocked(self) -> bool:
        """A table lock is waited for on any node, by the session that holds it for this one."""

        def count_waits(compute_index: int) -> int:
            condition = f"pid = {self.pid}" if compute_index == self.compute_index else "usename = 'pg_waterline_peer'"
            sql = f"SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND {condition}"
            with self.cluster.connect_postgres(compute_index) as connection:
                return connection.execute(sql).rowcount

        return any(map(count_waits, range(len(self.cluster.get_node_names("compute")))))

    def start_blocked(self, sql: str) -> Future[Outcome]:
        future = self.start(sql)
        wait_until(lambda: future.done() or self.is_blocked(), f"a lock wait of {sql!r}")
        assert not future.done(), future.result()
        return future

    def run(self, sql: str) -> str:
        return get_summary(self.start(sql))

    def run_with_retries(self, sql: str) -> str:
        """Repeats `sql` after 40001, on a new connection if an outdated catalog has ended the session."""

        def try_run() -> list[str]:
            if self.connection.closed:
                self.connect()
            return [] if (summary := self.run(sql)) == "40001" else [summary]

        return wait_until(try_run, f"a result of {sql!r}", ignored_errors=(psycopg.errors.SerializationFailure,))[0]

    def run_checked(self, sql: str) -> None:
        outcome = self.start(sql).result(STATEMENT_TIMEOUT_SECONDS)
        assert outcome.sqlstate is None, outcome


def get_summary(future: Future[Outcome]) -> str:
    """Returns the SQLSTATE, or the rows as `1,a 2,b`, or the command tag if there are none."""
    outcome = future.result(STATEMENT_TIMEOUT_SECONDS)
    rows = " ".join(",".join((value or b"").decode() for value in row) for row in outcome.rows)
    return outcome.sqlstate or rows or str(outcome.status)


@contextmanager
def open_sessions(cluster: Cluster, *compute_indexes: int) -> Iterator[list[Session]]:
    """The sessions share a new schema."""
    schema = f"schema_{uuid.uuid4().hex}"
    cluster.query(f"CREATE SCHEMA {schema}")
    with ExitStack() as stack:
        yield [Session(stack, cluster, compute_index, schema) for compute_index in compute_indexes]


def get_process_id(connection: psycopg.Connection[Row]) -> int:
    """Returns the id of the process that runs this query, whereas `pg_backend_pid` returns the session's number."""
    [(status,)] = connection.execute("SELECT pg_read_file('/proc/self/stat')").fetchall()
    return int(status.split()[0])


def count_idle_executors(connection: psycopg.Connection[Row]) -> int:
    [(count,)] = connection.execute(
        """SELECT count(*) FROM pg_backend_memory_contexts AS child, pg_backend_memory_contexts AS parent
           WHERE child.name = 'ExecutorState' AND parent.name = 'CachedPlan'
             AND parent.path = trim_array(child.path, 1)"""
    ).fetchall()
    return int(count)
