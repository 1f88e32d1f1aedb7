"""DDL that PostgreSQL runs without a rewrite must not change the snapshot of its own REPEATABLE READ transaction."""

import uuid
from collections.abc import Callable

import psycopg
import pytest

from harness import Cluster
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
@pytest.mark.xfail(reason="known issue", strict=True)
def test_snapshot_survives_own_ddl(shared_cluster: Cluster, statement: str):
    check_snapshot(shared_cluster.connect_postgres, statement)


def test_snapshot_survives_own_ddl_control():
    with run_stock_postgres() as url:
        for statement in STATEMENTS:
            check_snapshot(lambda: psycopg.connect(url, autocommit=True), statement)
