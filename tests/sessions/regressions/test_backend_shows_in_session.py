"""Session counters and the parameters of libraries must describe sessions, not the backends that they share."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = "other: A session can see the default parameters of a library that only another session has loaded."
SESSION_COUNT = 100
# The statement of each earlier session, and a condition that a later session expects.
CASES = {
    "session counter": (
        "SELECT",
        f"SELECT sessions > {SESSION_COUNT // 2} FROM pg_stat_database WHERE datname = current_database()",
    ),
    "parameter of a library": (
        "SELECT similarity('a', 'b')",
        "SELECT current_setting('pg_trgm.similarity_threshold', true) IS NULL",
    ),
}


def check_condition(url: str, statement: str, condition: str) -> None:
    for sql in ["CREATE EXTENSION pg_trgm", *[statement] * SESSION_COUNT]:
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(sql)
    with psycopg.connect(url, autocommit=True) as connection:
        assert connection.execute(condition).fetchall() == [(True,)]


@pytest.mark.parametrize(
    "case_name",
    [
        "session counter",
        pytest.param("parameter of a library", marks=pytest.mark.xfail(reason=XFAIL_REASON, strict=False)),
    ],
)
def test_later_session_sees_no_backend_state(cluster: Cluster, case_name):
    check_condition(cluster.get_postgres_url(), *CASES[case_name])


@pytest.mark.parametrize("case_name", CASES)
def test_later_session_sees_no_backend_state_control(case_name):
    with run_stock_postgres() as url:
        check_condition(url, *CASES[case_name])
