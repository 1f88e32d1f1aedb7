"""Each execution of a random statement has the same result, writes and row locks with the fast paths on and off."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field

import psycopg
import pytest
from psycopg import pq

from differential.fast_path_statements import COPY_INPUT, SCHEMA, STATEMENT_KINDS, FastPathGenerator
from harness import Cluster
from harness.engines import Row

Connection = psycopg.Connection[Row]
EXECUTION_COUNT = 12
# The later executions use a prepared statement, and so its cached tree, plan and executor.
UNPREPARED_COUNT = 4
FAST_PATHS = ["input_lookahead", "speculation", "increments", "executor_reuse", "deferred_checks", "detached_blocks"]
LOCKED_TABLES = ["jobs", "workers", "lines"]
# A rollback does not undo `nextval`, so these values are the origins of the compared ones.
ORIGINS_SQL = "SELECT nextval('invoices_id_seq'), nextval('numbers')"
CONTENTS_SQL = """
    SELECT ARRAY(SELECT jobs::text FROM jobs), ARRAY(SELECT workers::text FROM workers),
           ARRAY(SELECT lines::text FROM lines),
           ARRAY(SELECT (greatest(id - %s, 0), code, number - CASE WHEN number > 100 THEN %s ELSE 0 END)::text
                 FROM invoices ORDER BY code)"""


@dataclass
class Execution:
    """`status` is the command tag or the SQLSTATE."""

    status: bytes | None
    rows: list[list[bytes | None]] = field(default_factory=list)
    contents: list[Row] = field(default_factory=list)
    unlocked_ids: list[Row] = field(default_factory=list)


@pytest.fixture(scope="module")
def observer(shared_cluster: Cluster) -> Iterator[Connection]:
    with shared_cluster.connect_postgres() as connection:
        connection.execute(f"{SCHEMA}; ALTER SEQUENCE numbers RESTART 1000".encode())
        yield connection


def lock_all_rows(observer: Connection, wait_clause: str) -> list[Row]:
    queries = (f"ARRAY(SELECT id FROM {table} FOR UPDATE {wait_clause})" for table in LOCKED_TABLES)
    return observer.execute(f"SELECT {', '.join(queries)}".encode()).fetchall()


def run_statement(connection: pq.abc.PGconn, sql: str, prepared_name: bytes | None) -> Execution:
    result = connection.exec_prepared(prepared_name, []) if prepared_name else connection.exec_(sql.encode())
    if result.status == pq.ExecStatus.COPY_IN:
        connection.put_copy_data(COPY_INPUT)
        connection.put_copy_end()
        connection.flush()
        result, *_ = list(iter(connection.get_result, None))
    rows = [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
    return Execution(result.command_status or result.error_field(pq.DiagnosticField.SQLSTATE), rows)


def iter_executions(session: Connection, observer: Connection, sql: str, name: bytes) -> Iterator[Execution]:
    """Runs `sql` in transactions that it rolls back."""
    session.pgconn.prepare(name, sql.encode())
    for index in range(EXECUTION_COUNT):
        [origins] = observer.execute(ORIGINS_SQL).fetchall()
        session.execute("BEGIN")
        execution = run_statement(session.pgconn, sql, name if index >= UNPREPARED_COUNT else None)
        if session.info.transaction_status == pq.TransactionStatus.INTRANS:
            execution.contents = session.execute(CONTENTS_SQL, origins).fetchall()
            if index == 0 and " FOR " in sql:
                # This many further locks reuse every slot through which an unclaimed lock can be revoked.
                session.execute("SELECT FROM padding FOR UPDATE")
            execution.unlocked_ids = lock_all_rows(observer, "SKIP LOCKED")
        session.execute("ROLLBACK")
        # The release of the locks may outlast the rollback.
        lock_all_rows(observer, "")
        yield execution


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    seeds = range(100 if metafunc.config.getoption("--full-size") else 1)
    # The extra seed generates a locking query that is read only in part.
    metafunc.parametrize(("kind", "seed"), sorted({*itertools.product(STATEMENT_KINDS, seeds), ("locking_query", 2)}))


def test_fast_paths_do_not_change_results(shared_cluster: Cluster, observer: Connection, kind: str, seed: int) -> None:
    generator, (generate_statement, statement_count) = FastPathGenerator(f"{kind} {seed}"), STATEMENT_KINDS[kind]
    with shared_cluster.connect_postgres() as fast_session, shared_cluster.connect_postgres() as plain_session:
        plain_session.execute("; ".join(f"SET waterline.enable_{name} = off" for name in FAST_PATHS).encode())
        for index in range(statement_count):
            settings = f"{generator.generate_planner_settings()}; SET ROLE {generator.choose_option('NONE', 'clerk')}"
            sql, executions = generate_statement(generator), []
            for session in (plain_session, fast_session):
                session.prepare_threshold = None
                session.execute(settings.encode())
                executions.append(iter_executions(session, observer, sql, f"statement_{index}".encode()))
            expected = next(executions[0])
            # A syntax or an internal error would make every execution equal.
            assert expected.status == b"42501" or not (expected.status or b"XX").startswith((b"42", b"XX")), sql
            for number, actual in enumerate(itertools.chain(*executions), 2):
                assert actual == expected, f"execution {number} of: {settings}; {sql}"
