"""An INSERT in a function must wait for a unique key as long as the function's own `lock_timeout` says."""

from concurrent.futures import wait

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

HOLD_SECONDS = 3


def insert_behind_writer(cluster: Cluster, session_timeout: str, function_timeout: str, body: str) -> str:
    with open_sessions(cluster, 0, 1) as (caller, writer):
        writer.run_checked(
            f"""CREATE TABLE users (id int PRIMARY KEY);
                CREATE FUNCTION add_user() RETURNS int LANGUAGE plpgsql SET lock_timeout = '{function_timeout}'
                    AS 'BEGIN {body}; RETURN 1; END'"""
        )
        writer.run_checked("BEGIN; INSERT INTO users VALUES (1)")
        caller.run_checked(f"SET lock_timeout = '{session_timeout}'")
        future = caller.start("SELECT add_user()")
        wait([future], HOLD_SECONDS)
        writer.run_checked("ROLLBACK")
        return get_summary(future)


CASES = pytest.mark.parametrize(
    ("session_timeout", "function_timeout", "expected"), [("200ms", "0", "1"), ("0", "200ms", "55P03")]
)


@CASES
def test_insert_uses_timeout_of_function(
    shared_cluster: Cluster, session_timeout: str, function_timeout: str, expected: str
) -> None:
    body = "INSERT INTO users VALUES (1)"
    assert insert_behind_writer(shared_cluster, session_timeout, function_timeout, body) == expected


@CASES
def test_upsert_uses_timeout_of_function_control(
    shared_cluster: Cluster, session_timeout: str, function_timeout: str, expected: str
) -> None:
    body = "INSERT INTO users VALUES (1) ON CONFLICT DO NOTHING"
    assert insert_behind_writer(shared_cluster, session_timeout, function_timeout, body) == expected
