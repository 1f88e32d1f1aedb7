"""Generated columns, CHECK constraints and trigger conditions must be evaluated for the session that inserts."""

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.stock_postgres import run_stock_postgres

# A generated column accepts only a function that is declared IMMUTABLE.
SCHEMA = """
    ALTER DATABASE postgres SET app.tenant = '';
    CREATE FUNCTION get_tenant() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
        BEGIN RETURN current_setting('app.tenant', true); END $$;
    CREATE FUNCTION mark_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.tenant = 'a'; RETURN NEW; END $$;
"""
TABLES = {
    "generated column": "CREATE TABLE notes (author text, tenant text GENERATED ALWAYS AS (get_tenant()) STORED)",
    "check constraint": "CREATE TABLE notes (author text, tenant text DEFAULT 'a' CHECK (tenant = get_tenant()))",
    "trigger condition": """CREATE TABLE notes (author text, tenant text DEFAULT 'b');
        CREATE TRIGGER mark BEFORE INSERT ON notes FOR EACH ROW WHEN (get_tenant() = 'a')
        EXECUTE FUNCTION mark_row()""",
}


def count_misattributed_rows(url: str, table_sql: str) -> int:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA + table_sql)
    with psycopg.connect(url, autocommit=True) as first, psycopg.connect(url, autocommit=True) as second:
        connections = {b"a": first, b"b": second}
        for tenant, connection in connections.items():
            connection.execute(b"SET app.tenant = " + tenant)
            connection.pgconn.prepare(b"s", b"INSERT INTO notes (author) VALUES ($1)")
        for _ in range(20):
            for tenant, connection in connections.items():
                connection.pgconn.exec_prepared(b"s", [tenant])
        assert first.execute("SELECT FROM notes WHERE author = 'a'").rowcount > 0
        return first.execute("SELECT FROM notes WHERE author <> tenant").rowcount


@pytest.mark.parametrize("case_name", TABLES)
def test_row_has_the_tenant_of_its_session(start_cluster, case_name):
    assert count_misattributed_rows(start_cluster(computes=1).get_postgres_url(), TABLES[case_name]) == 0


@pytest.mark.parametrize("case_name", TABLES)
def test_row_has_the_tenant_of_its_session_control(start_cluster, case_name):
    with run_stock_postgres() as url:
        assert count_misattributed_rows(url, TABLES[case_name]) == 0
    url = make_conninfo(start_cluster(computes=1).get_postgres_url(), options="-c waterline.enable_executor_reuse=off")
    assert count_misattributed_rows(url, TABLES[case_name]) == 0
