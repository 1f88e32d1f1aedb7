"""Sessions that act as a group role outlive the drop of their login role, as in a rotation of credentials."""

from contextlib import ExitStack

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.stock_postgres import run_stock_postgres

SESSION_COUNT = 4
SCHEMA = """
    CREATE ROLE shop;
    CREATE USER shop_v1 PASSWORD 'secret' IN ROLE shop;
    ALTER ROLE shop_v1 SET role = shop;
    CREATE TABLE orders (id int PRIMARY KEY);
    GRANT ALL ON orders TO shop;
"""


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


@pytest.mark.xfail(reason="known issue", strict=True)
def test_sessions_outlive_login_role(start_cluster) -> None:
    assert insert_in_overlapping_blocks(start_cluster(computes=1).get_postgres_url(), "DROP ROLE shop_v1") is None


def test_sessions_outlive_nologin_control(start_cluster) -> None:
    url = start_cluster(computes=1).get_postgres_url()
    assert insert_in_overlapping_blocks(url, "ALTER ROLE shop_v1 NOLOGIN") is None


def test_sessions_outlive_login_role_control() -> None:
    with run_stock_postgres() as url:
        assert insert_in_overlapping_blocks(url, "DROP ROLE shop_v1") is None
