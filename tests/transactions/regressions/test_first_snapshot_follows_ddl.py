"""A transaction's snapshot must precede the table lock wait of its first query, even if DDL commits during the wait."""

from collections.abc import Iterator
from dataclasses import dataclass

import psycopg
import pytest

from harness import POSTGRES_BIN_DIRECTORY, Cluster
from harness.blocked_statement import RESET_SQL, run_behind_lock_holder, wait_for_lock_wait
from harness.cluster import run_process
from harness.pending_queries import receive_outcome
from harness.stock_postgres import run_stock_postgres

BEGIN_SQL = "BEGIN ISOLATION LEVEL REPEATABLE READ"
UPDATE_SQL = "UPDATE prices SET amount = 11"
CATALOG_QUERY = "SELECT amount || '/' || (SELECT count(*) FROM pg_class WHERE relname LIKE 'added%') FROM prices"
INDEX_QUERY = "SELECT amount FROM prices WHERE amount BETWEEN 10 AND 11"


@dataclass(frozen=True)
class Case:
    ddl: str
    query: str = "SELECT amount FROM prices"
    expected: bytes = b"10"
    is_empty_in_postgres: bool = False
    replaces_storage: bool = False


CASES = {
    "unrelated_table": Case("CREATE TABLE added ()"),
    "new_column": Case("ALTER TABLE prices ADD tax int DEFAULT 5", "SELECT amount + tax FROM prices", b"15"),
    "new_index": Case("CREATE INDEX ON prices (amount)", f"SET LOCAL enable_seqscan = off; {INDEX_QUERY}"),
    "new_table": Case("CREATE TABLE added AS SELECT 1", "SELECT count(*) FROM prices, added", b"0"),
    "catalog": Case("CREATE TABLE added ()", CATALOG_QUERY, b"10/0"),
    "update": Case("CREATE TABLE added ()", "UPDATE prices SET amount = 12", b"40001"),
    "insert": Case(
        "CREATE UNIQUE INDEX ON prices (amount)",
        "INSERT INTO prices SELECT 2, amount + 10 FROM prices; SELECT id FROM prices WHERE amount = 20",
        b"2",
    ),
    "cluster": Case("CLUSTER prices USING prices_pkey", replaces_storage=True),
    "truncate": Case(
        "TRUNCATE prices; INSERT INTO prices VALUES (1, 12)", is_empty_in_postgres=True, replaces_storage=True
    ),
    "truncate_and_key_read": Case(
        "TRUNCATE prices", "SELECT amount FROM prices WHERE id = 1", is_empty_in_postgres=True, replaces_storage=True
    ),
    "new_type": Case("ALTER TABLE prices ALTER amount TYPE bigint", is_empty_in_postgres=True, replaces_storage=True),
}


@dataclass(frozen=True)
class Servers:
    waiter_url: str
    holder_url: str
    is_postgres: bool = False


@pytest.fixture(scope="module", params=["same_node", "other_node", "stock_postgres"])
def servers(request: pytest.FixtureRequest, shared_cluster: Cluster) -> Iterator[Servers]:
    if request.param == "stock_postgres":
        with run_stock_postgres() as url:
            yield Servers(url, url, is_postgres=True)
    else:
        holder_index = int(request.param == "other_node")
        yield Servers(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(holder_index))


@pytest.fixture
def holder(servers: Servers) -> Iterator[psycopg.Connection]:
    with psycopg.connect(servers.holder_url, autocommit=True) as connection:
        connection.execute(RESET_SQL.encode())
        yield connection


@pytest.fixture
def waiter(servers: Servers, holder: psycopg.Connection) -> Iterator[psycopg.Connection]:
    with psycopg.connect(servers.waiter_url, autocommit=True) as connection:
        yield connection


def run_behind_ddl(
    servers: Servers, waiter: psycopg.Connection, holder: psycopg.Connection, statement: str, ddl: str
) -> bytes | None:
    return run_behind_lock_holder(
        servers.waiter_url,
        waiter,
        holder,
        lock_sql="LOCK prices",
        statement=statement,
        holder_sql=f"{UPDATE_SQL}; {ddl}",
    )


@pytest.mark.parametrize("case_name", CASES)
def test_snapshot_precedes_wait(
    servers: Servers, waiter: psycopg.Connection, holder: psycopg.Connection, case_name: str
) -> None:
    case = CASES[case_name]
    outcome = run_behind_ddl(servers, waiter, holder, f"{BEGIN_SQL}; {case.query}; COMMIT", case.ddl)
    if servers.is_postgres:
        assert outcome == (None if case.is_empty_in_postgres else case.expected)
    else:
        assert outcome == (b"40001" if case.replaces_storage else case.expected)


def test_prepared_serializable_query_avoids_new_index(
    servers: Servers, waiter: psycopg.Connection, holder: psycopg.Connection
) -> None:
    waiter.execute("SET enable_seqscan = off")
    waiter.pgconn.prepare(b"price", INDEX_QUERY.encode())
    assert waiter.pgconn.exec_prepared(b"price", []).get_value(0, 0) == b"10"
    waiter.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    with holder.transaction():
        holder.execute("LOCK prices")
        waiter.pgconn.send_query_prepared(b"price", [])
        wait_for_lock_wait(servers.waiter_url, waiter)
        holder.execute(f"{UPDATE_SQL}; CREATE INDEX ON prices (amount)")
    assert receive_outcome(waiter.pgconn) == b"10"


def test_parse_takes_snapshot(waiter: psycopg.Connection, holder: psycopg.Connection) -> None:
    for statement_name, expected in [(b"first", b"10"), (b"with_same_text", b"11")]:
        waiter.execute(BEGIN_SQL)
        waiter.pgconn.prepare(statement_name, b"SELECT amount FROM prices")
        holder.execute("UPDATE prices SET amount = amount + 1")
        assert waiter.pgconn.exec_prepared(statement_name, []).get_value(0, 0) == expected
        waiter.execute("COMMIT")


def test_dump_of_exported_snapshot(servers: Servers, waiter: psycopg.Connection, holder: psycopg.Connection) -> None:
    statement = f"{BEGIN_SQL}; SELECT pg_export_snapshot() FROM prices"
    identifier = run_behind_ddl(servers, waiter, holder, statement, "CREATE TABLE added AS SELECT 1")
    assert identifier
    dump = run_process(
        POSTGRES_BIN_DIRECTORY / "pg_dump", "--inserts", f"--snapshot={identifier.decode()}", servers.waiter_url
    )
    assert "INSERT INTO public.prices VALUES (1, 10)" in dump
    assert "added" not in dump


@pytest.mark.parametrize("later_ddl", ["", "CREATE TABLE added_later ()"])
def test_catalog_matches_rows_after_ddl_before_wait(
    servers: Servers, waiter: psycopg.Connection, holder: psycopg.Connection, later_ddl: str
) -> None:
    """The failed query takes the snapshot."""
    waiter.execute(f"{BEGIN_SQL}; SAVEPOINT first")
    with pytest.raises(psycopg.errors.UndefinedTable):
        waiter.execute("SELECT FROM missing")
    waiter.execute("ROLLBACK TO first")
    holder.execute("UPDATE prices SET amount = 20; CREATE TABLE added ()")
    outcome = run_behind_ddl(servers, waiter, holder, CATALOG_QUERY, later_ddl)
    assert outcome == b"10/0"


@pytest.mark.parametrize("is_one_message", [False, True])
@pytest.mark.parametrize("statement", ["SELECT missing FROM prices", "SELECT 'x'::int", "DROP TABLE missing"])
def test_failed_first_statement_fixes_snapshot(
    waiter: psycopg.Connection, holder: psycopg.Connection, statement: str, is_one_message: bool
) -> None:
    for level, expected in (("REPEATABLE READ", 10), ("SERIALIZABLE", 11)):
        statements = [f"BEGIN ISOLATION LEVEL {level}", "SAVEPOINT first", "SAVEPOINT second", statement]
        with pytest.raises((psycopg.ProgrammingError, psycopg.DataError)):
            for message in ["; ".join(statements)] if is_one_message else statements:
                waiter.execute(message.encode())
        holder.execute("UPDATE prices SET amount = amount + 1")
        waiter.execute("ROLLBACK TO first")
        assert waiter.execute("SELECT amount FROM prices WHERE id = 1").fetchall() == [(expected,)]
        with pytest.raises(psycopg.errors.SerializationFailure):
            waiter.execute("UPDATE prices SET amount = 0")
        waiter.execute("ROLLBACK")
