"""Sessions that act as a group role outlive the drop of their login role, as in a rotation of credentials."""

from contextlib import ExitStack

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.oracle import run_statement
from harness.sessions import KEEP_BACKEND
from harness.stock_postgres import run_stock_postgres

SESSION_COUNT = 4
SCHEMA = """
    CREATE ROLE shop;
    CREATE USER shop_v1 PASSWORD 'secret' IN ROLE shop;
    ALTER ROLE shop_v1 SET role = shop;
    CREATE TABLE orders (id int PRIMARY KEY);
    GRANT ALL ON orders TO shop;
"""
IDENTITY_STATEMENTS = [
    "SELECT current_user, current_setting('session_authorization'), current_setting('is_superuser')",
    "SELECT session_user",
    "TABLE orders",
    "SET SESSION AUTHORIZATION postgres",
    "SET SESSION AUTHORIZATION pg_use_reserved_connections",
    "SET ROLE pg_use_reserved_connections",
    "RESET SESSION AUTHORIZATION",
    "SET ROLE NONE",
    "SELECT current_setting('session_authorization'), current_setting('is_superuser')",
    "SELECT current_user",
    "TABLE orders",
    "SELECT count(*) > 0 FROM pg_authid",
    "SET ROLE shop",
    "RESET ROLE",
    "SELECT current_user",
]


def insert_in_overlapping_blocks(url: str, role_change: str) -> str | None:
    """Opens a transaction block in each session after `role_change`. Returns the first error, if any."""
    with psycopg.connect(url, autocommit=True) as administrator, ExitStack() as stack:
        administrator.execute(SCHEMA)
        login_url = make_conninfo(url, user="shop_v1", password="secret")
        sessions = [stack.enter_context(psycopg.connect(login_url)) for _ in range(SESSION_COUNT)]
        administrator.execute(role_change)
        for order_id, session in enumerate(sessions):
            try:
                session.execute("INSERT INTO orders VALUES (%s)", [order_id])
            except psycopg.Error as error:
                return f"session {order_id}: {error.sqlstate}: {error}"
        return None


def test_sessions_outlive_login_role(start_cluster) -> None:
    assert insert_in_overlapping_blocks(start_cluster(computes=1).get_postgres_url(), "DROP ROLE shop_v1") is None


def test_sessions_outlive_nologin_control(start_cluster) -> None:
    url = start_cluster(computes=1).get_postgres_url()
    assert insert_in_overlapping_blocks(url, "ALTER ROLE shop_v1 NOLOGIN") is None


def test_sessions_outlive_login_role_control() -> None:
    with run_stock_postgres() as url:
        assert insert_in_overlapping_blocks(url, "DROP ROLE shop_v1") is None


def list_identity_outcomes(url: str, role_change: str) -> list[object]:
    def run_with_savepoint(session: psycopg.Connection, sql: str) -> object:
        session.execute("SAVEPOINT attempt")
        outcome = run_statement(session, sql)
        session.execute("ROLLBACK TO attempt" if outcome.sqlstate else "RELEASE attempt")
        return sql, outcome.sqlstate, outcome.rows, session.info.parameter_status("session_authorization")

    with psycopg.connect(url, autocommit=True) as administrator, ExitStack() as stack:
        administrator.execute(SCHEMA)
        login_url = make_conninfo(url, user="shop_v1", password="secret")
        sessions = [stack.enter_context(psycopg.connect(login_url)) for _ in range(SESSION_COUNT)]
        administrator.execute(role_change)
        return [run_with_savepoint(session, sql) for session in sessions for sql in IDENTITY_STATEMENTS]


@pytest.mark.parametrize(
    "role_change",
    [
        "DROP ROLE shop_v1",
        "DROP ROLE shop_v1; CREATE USER shop_v1 SUPERUSER",
        "ALTER ROLE shop_v1 RENAME TO shop_v0; CREATE USER shop_v1 SUPERUSER",
        "ALTER ROLE shop_v1 RENAME TO shop_v0; ALTER ROLE shop_v0 SUPERUSER",
    ],
)
def test_identity_and_privileges_equal_stock_postgres(start_cluster, role_change: str) -> None:
    with run_stock_postgres() as url:
        expected = list_identity_outcomes(url, role_change)
    assert list_identity_outcomes(start_cluster(computes=1).get_postgres_url(), role_change) == expected


def test_permanent_start_error_reaches_the_client(start_cluster) -> None:
    cluster = start_cluster(computes=1)
    with cluster.connect_postgres() as administrator, ExitStack() as stack:
        administrator.execute(SCHEMA)
        login_url = make_conninfo(cluster.get_postgres_url(), user="shop_v1", password="secret")
        holder, client = [stack.enter_context(psycopg.connect(login_url, autocommit=True)) for _ in range(2)]
        holder.execute(f"BEGIN; {KEEP_BACKEND}; SELECT")
        administrator.execute("ALTER ROLE shop_v1 SET session_preload_libraries = absent_library")
        with pytest.raises(psycopg.errors.UndefinedFile, match=r"could not start a backend.*absent_library"):
            client.execute("SELECT 1")
        administrator.execute("ALTER ROLE shop_v1 RESET session_preload_libraries")
        assert client.closed
        client = stack.enter_context(psycopg.connect(login_url, autocommit=True))
        assert client.execute("SELECT 1").fetchall() == [(1,)]
