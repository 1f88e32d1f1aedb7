"""A new session's first call of a function must not return what another session's compilation has left in it."""

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

# The schema, the first session's statements, and the second session's query, which must return true.
CASES = {
    "search_path of a SET clause": (
        """CREATE SCHEMA japan; CREATE TABLE japan.orders (total numeric(9, 0));
           CREATE SCHEMA france; CREATE TABLE france.orders (total numeric(9, 2));
           SET check_function_bodies = off;
           CREATE FUNCTION compute_total() RETURNS numeric LANGUAGE plpgsql AS
               'DECLARE total orders.total%TYPE = 12.49; BEGIN RETURN total; END';
           CREATE FUNCTION japan.check_out() RETURNS numeric LANGUAGE plpgsql SET search_path = japan, public AS
               'BEGIN RETURN compute_total(); END';
           CREATE FUNCTION france.check_out() RETURNS numeric LANGUAGE plpgsql SET search_path = france, public AS
               'BEGIN RETURN compute_total(); END'""",
        "SELECT japan.check_out()",
        "SELECT france.check_out() = 12.49",
    ),
    "time zone of a SET clause": (
        """CREATE FUNCTION get_start() RETURNS timestamptz LANGUAGE plpgsql AS
               $$ BEGIN RETURN '2026-01-01'::timestamptz; END $$;
           CREATE FUNCTION get_tokyo_start() RETURNS timestamptz LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' AS
               'BEGIN RETURN get_start(); END'""",
        "SELECT get_tokyo_start()",
        "SELECT get_start() = '2026-01-01'",
    ),
    "'now' after an apostrophe in a comment": (
        """CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE plpgsql AS
               $$ BEGIN RETURN (SELECT /* the order's time */ 'now'::timestamptz); END $$""",
        "SELECT get_time()",
        "SELECT get_time() = now()",
    ),
    "immutable function that reads a table": (
        """CREATE TABLE rates AS SELECT 19 AS percent;
           CREATE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT percent FROM rates';
           CREATE FUNCTION compute_tax() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN get_rate(); END'""",
        "SELECT compute_tax(); UPDATE rates SET percent = 21",
        "SELECT compute_tax() = 21",
    ),
}


def run_sessions(url: str, schema: str, first_sql: str, second_sql: str) -> list[tuple[bool]]:
    with psycopg.connect(url, autocommit=True, application_name="setup") as connection:
        connection.execute(schema)
    with psycopg.connect(url, autocommit=True) as first:
        first.execute(first_sql)
    with psycopg.connect(url, autocommit=True) as second:
        return second.execute(second_sql).fetchall()


@pytest.mark.parametrize("case_name", CASES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_new_session_compiles_its_own_function(start_cluster, case_name):
    assert run_sessions(start_cluster(computes=1).get_postgres_url(), *CASES[case_name]) == [(True,)]


@pytest.mark.parametrize("case_name", CASES)
def test_new_session_compiles_its_own_function_control(case_name):
    with run_stock_postgres() as url:
        assert run_sessions(url, *CASES[case_name]) == [(True,)]
