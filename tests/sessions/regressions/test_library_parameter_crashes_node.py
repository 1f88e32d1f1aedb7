"""An ordinary role sets a library's superuser parameter, and then moves to a backend that has the library."""

import threading

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.sessions import KEEP_BACKEND
from harness.stock_postgres import run_stock_postgres


def run_sessions(url: str, role_options: str, grant_sql: str = "") -> None:
    with psycopg.connect(url, autocommit=True) as admin:
        admin.execute(f"CREATE USER shop {role_options} PASSWORD 'secret'; {grant_sql}")
        admin.execute("CREATE FUNCTION get_one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'")
        shop_url = make_conninfo(url, user="shop", password="secret")
        with psycopg.connect(shop_url) as first, psycopg.connect(shop_url, autocommit=True) as second:
            # The open block keeps the backend that has loaded PL/pgSQL, so `second` gets a new one.
            first.execute(f"{KEEP_BACKEND}; SELECT get_one()")
            second.execute("SET plpgsql.variable_conflict = use_column")
            # The gateway ends a backend that got a cancel request.
            threading.Timer(0.5, second.cancel_safe).start()
            with pytest.raises(psycopg.errors.QueryCanceled):
                second.execute("SELECT pg_sleep(10)")
            first.commit()
            assert second.execute("SELECT 1").fetchall() == [(1,)]
        assert admin.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize("grant_sql", ["", "GRANT SET ON PARAMETER plpgsql.variable_conflict TO shop"])
def test_setting_follows_the_session(start_cluster, grant_sql):
    run_sessions(start_cluster(computes=1).get_postgres_url(), "NOSUPERUSER", grant_sql)


def test_setting_follows_the_session_control(start_cluster):
    with run_stock_postgres() as url:
        run_sessions(url, "NOSUPERUSER")
    run_sessions(start_cluster(computes=1).get_postgres_url(), "SUPERUSER")
