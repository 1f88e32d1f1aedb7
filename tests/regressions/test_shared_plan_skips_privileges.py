"""A session must not pass a privilege check because another session, in another role, has cached the plan."""

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    CREATE ROLE clerk; CREATE ROLE manager;
    CREATE USER api PASSWORD 'secret' NOINHERIT IN ROLE clerk, manager;
    CREATE FUNCTION get_discount_code() RETURNS text STABLE LANGUAGE sql AS $$ SELECT 'STAFF50' $$;
    REVOKE ALL ON FUNCTION get_discount_code FROM PUBLIC;
    GRANT EXECUTE ON FUNCTION get_discount_code TO manager;
    CREATE SCHEMA payroll;
    GRANT USAGE ON SCHEMA payroll TO manager;
    CREATE FUNCTION payroll.get_total() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN 9000; END';
    CREATE FUNCTION report_total() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN payroll.get_total(); END';
"""
STATEMENTS = {
    "EXECUTE of an inlined function": "SELECT get_discount_code()",
    "USAGE of a schema": "SELECT report_total()",
}


def count_permitted_calls(url: str, sql: str) -> int:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA)
    url = make_conninfo(url, user="api", password="secret")
    with psycopg.connect(url, autocommit=True) as manager, psycopg.connect(url, autocommit=True) as clerk:
        manager.execute("SET ROLE manager")
        clerk.execute("SET ROLE clerk")
        for connection in clerk, manager:
            connection.pgconn.prepare(b"s", sql.encode())
        permitted_count = 0
        for _ in range(10):
            assert manager.pgconn.exec_prepared(b"s", []).ntuples == 1
            permitted_count += clerk.pgconn.exec_prepared(b"s", []).ntuples
        return permitted_count


@pytest.mark.parametrize("case_name", STATEMENTS)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_role_without_privilege_is_refused(start_cluster, case_name):
    assert count_permitted_calls(start_cluster(computes=1).get_postgres_url(), STATEMENTS[case_name]) == 0


@pytest.mark.parametrize("case_name", STATEMENTS)
def test_role_without_privilege_is_refused_control(case_name):
    with run_stock_postgres() as url:
        assert count_permitted_calls(url, STATEMENTS[case_name]) == 0
