"""State that PostgreSQL keeps for each session, and that is lost or shared when sessions change backends."""

from contextlib import ExitStack

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    CREATE EXTENSION pg_trgm;
    CREATE FUNCTION open_report() RETURNS refcursor LANGUAGE plpgsql AS
        'DECLARE report refcursor; BEGIN OPEN report FOR SELECT 1; RETURN report; END'"""
SIMILARITY = "SELECT similarity('abcde', 'abcxy')"
# Pairs of a client's number and its statement, and the result of the last one. An open block keeps its backend.
CASES = {
    "name of a session's first cursor": (
        [(0, "SELECT open_report()"), (1, "SELECT open_report()")],
        "<unnamed portal 1>",
    ),
    "parameter of a loaded library": (
        [(0, SIMILARITY), (1, "BEGIN; SELECT 1"), (0, "SHOW pg_trgm.similarity_threshold")],
        "0.3",
    ),
    "real parameter with seven digits": (
        [
            (0, SIMILARITY),
            (0, "SET pg_trgm.similarity_threshold = 0.3333334"),
            (1, "SELECT 1"),
            (0, "SELECT 'abcde' % 'abcxy'"),
        ],
        False,
    ),
}


def run_steps(url: str, steps: list[tuple[int, str]]) -> object:
    with psycopg.connect(url, autocommit=True, application_name="setup") as connection:
        connection.execute(SCHEMA)
    with ExitStack() as stack:
        clients = [stack.enter_context(psycopg.connect(url, autocommit=True)) for _ in range(2)]
        return [clients[index].execute(sql) for index, sql in steps][-1].fetchall()[0][0]


@pytest.mark.parametrize("case_name", CASES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_session_keeps_its_state(start_cluster, case_name):
    steps, expected = CASES[case_name]
    assert run_steps(start_cluster(computes=1).get_postgres_url(), steps) == expected


@pytest.mark.parametrize("case_name", CASES)
def test_session_keeps_its_state_control(case_name):
    steps, expected = CASES[case_name]
    with run_stock_postgres() as url:
        assert run_steps(url, steps) == expected
