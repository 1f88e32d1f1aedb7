"""REINDEX CONCURRENTLY by a role without privileges fails with 42501."""

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

OBJECT_NAMES = {"TABLE": "orders", "INDEX": "orders_pkey", "SCHEMA": "public", "DATABASE": "postgres"}


def check_reindex_is_denied(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE ROLE clerk; SET ROLE clerk")
        statements = [f"REINDEX {kind} CONCURRENTLY {name}" for kind, name in OBJECT_NAMES.items()]
        for sql in statements:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(sql.encode())
        connection.execute("RESET ROLE; GRANT pg_maintain TO clerk; SET ROLE clerk")
        assert [connection.execute(sql.encode()).statusmessage for sql in statements] == ["REINDEX"] * len(statements)


def test_reindex_concurrently_needs_a_privilege(start_cluster):
    check_reindex_is_denied(start_cluster(computes=1).get_postgres_url())


def test_reindex_concurrently_on_stock_postgres_control():
    with run_stock_postgres() as url:
        check_reindex_is_denied(url)
