"""An open session must keep the role and settings of its login after the catalog changes."""

import time
from contextlib import ExitStack

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

# The gateway ends a backend that has been idle for 60 s.
IDLE_SECONDS = 65
# The startup options of `user_N`, a change after its login, and its `current_user` after that change.
CASES = [
    ("-c role=app_0", "ALTER ROLE app_0 RENAME TO old_app_0; CREATE ROLE app_0 ROLE user_0", "old_app_0"),
    ("-c role=app_1", "ALTER ROLE app_1 RENAME TO old_app_1", "old_app_1"),
    ("-c role=app_2", "REVOKE app_2 FROM user_2", "app_2"),
    ("-c log_statement=none", "REVOKE SET ON PARAMETER log_statement FROM user_3", "user_3"),
    ("-c role=app_4", "SELECT", "app_4"),
]


def get_current_user(connection: psycopg.Connection) -> str:
    try:
        return connection.execute("SELECT current_user::text").fetchall()[0][0]
    except psycopg.Error as error:
        return f"{error.diag.severity} {error.sqlstate}"


def check_sessions(url: str, idle_seconds: int) -> None:
    with psycopg.connect(url, autocommit=True) as admin, ExitStack() as stack:
        connections = []
        for index, (options, change, _) in enumerate(CASES):
            user = f"user_{index}"
            admin.execute(f"CREATE ROLE app_{index}; CREATE ROLE {user} LOGIN PASSWORD 'secret' IN ROLE app_{index}")
            admin.execute(f"GRANT SET ON PARAMETER log_statement TO {user}")
            connection = psycopg.connect(url, user=user, password="secret", options=options, autocommit=True)
            connections.append(stack.enter_context(connection))
            admin.execute(change)
        time.sleep(idle_seconds)
        assert [get_current_user(connection) for connection in connections] == [case[2] for case in CASES]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_idle_session_keeps_its_login(start_cluster):
    check_sessions(start_cluster(computes=1).get_postgres_url(), IDLE_SECONDS)


def test_session_with_its_first_backend_control(start_cluster):
    check_sessions(start_cluster(computes=1).get_postgres_url(), idle_seconds=0)


def test_stock_postgres_control():
    with run_stock_postgres() as url:
        check_sessions(url, idle_seconds=0)
