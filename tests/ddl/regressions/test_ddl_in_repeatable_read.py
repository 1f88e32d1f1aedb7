"""DDL that PostgreSQL runs without a rewrite must not change the snapshot of its own REPEATABLE READ transaction."""

import uuid
from collections.abc import Callable

import psycopg
import pytest

from harness import Cluster
from harness.sessions import open_sessions
from harness.stock_postgres import run_stock_postgres

STATEMENTS = [
    "CREATE INDEX ON accounts (balance)",
    "ALTER TABLE accounts ADD PRIMARY KEY (id)",
    "ALTER TYPE state RENAME VALUE 'closed' TO 'archived'",
]


def check_snapshot(connect: Callable[[], psycopg.Connection], statement: str) -> None:
    schema = f"schema_{uuid.uuid4().hex}"
    with connect() as migrator, connect() as writer:
        migrator.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
        writer.execute(f"SET search_path = {schema}")
        migrator.execute("CREATE TYPE state AS ENUM ('open', 'closed')")
        migrator.execute("CREATE TABLE accounts (id int, balance int, state state)")
        migrator.execute("INSERT INTO accounts SELECT id, id, 'open' FROM generate_series(1, 5000) AS id")
        migrator.execute("ANALYZE accounts")

        migrator.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        query = "SELECT id, balance FROM accounts WHERE balance IN (1, 9001)"
        assert migrator.execute(query).fetchall() == [(1, 1)]
        writer.execute("UPDATE accounts SET balance = balance + 9000 WHERE id = 1")
        try:
            migrator.execute(statement)
            assert migrator.execute("SELECT id, balance FROM accounts WHERE balance = 1").fetchall() == [(1, 1)]
            assert migrator.execute("SELECT id, balance FROM accounts WHERE balance = 9001").fetchall() == []
            # This writes back the balance of the snapshot plus 10, and would lose the writer's update.
            migrator.execute("UPDATE accounts SET balance = 11 WHERE id = 1")
            migrator.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            migrator.execute("ROLLBACK")
        assert writer.execute("SELECT balance FROM accounts WHERE id = 1").fetchall() == [(9001,)]


@pytest.mark.parametrize("statement", STATEMENTS)
def test_snapshot_survives_own_ddl(shared_cluster: Cluster, statement: str):
    check_snapshot(shared_cluster.connect_postgres, statement)


def test_snapshot_survives_own_ddl_control():
    with run_stock_postgres() as url:
        for statement in STATEMENTS:
            check_snapshot(lambda: psycopg.connect(url, autocommit=True), statement)


@pytest.mark.parametrize("statement", [*STATEMENTS, "CLUSTER accounts USING by_id", "REINDEX TABLE accounts"])
@pytest.mark.parametrize("is_changed", [False, True])
def test_own_ddl_fails_a_read_only_if_the_rows_have_changed(shared_cluster: Cluster, statement: str, is_changed: bool):
    with open_sessions(shared_cluster, 0) as (migrator,), shared_cluster.connect_postgres(1) as writer:
        writer.execute(f"SET search_path = {migrator.run('SHOW search_path')}")
        migrator.run_checked(
            """CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TABLE accounts (id int, balance int, state state);
               CREATE INDEX by_id ON accounts (id); INSERT INTO accounts VALUES (1, 1); SET enable_seqscan = off"""
        )
        migrator.run_checked("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        writer.execute(f"UPDATE accounts SET balance = 2 WHERE {is_changed}")
        migrator.run_checked(statement)
        allowed_results = {"1", "40001"} if is_changed and "INDEX" not in statement else {"1"}
        assert migrator.run("SELECT balance FROM accounts WHERE id = 1 AND balance > 0") in allowed_results
