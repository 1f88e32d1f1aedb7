"""DDL that follows a change must not alter the value that the feed sends for it."""

from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from harness.change_feed import read_changes
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
DROP PUBLICATION IF EXISTS shop; DROP SCHEMA public CASCADE; CREATE SCHEMA public;
CREATE TABLE orders (); CREATE TABLE new_orders (); CREATE TYPE address AS (postal_code text, city text);
CREATE PUBLICATION shop FOR ALL TABLES"""
# The column's type, its value, and the DDL that follows the insert.
CASES = {
    "rename": ("regclass", "orders", "ALTER TABLE orders RENAME TO old; ALTER TABLE new_orders RENAME TO orders"),
    "drop": ("regclass", "orders", "DROP TABLE orders"),
    "alter_attribute": (
        "address",
        "(02134,Boston)",
        "ALTER TABLE audit ALTER value TYPE text; ALTER TYPE address ALTER ATTRIBUTE postal_code TYPE int",
    ),
}
NESTED_SCHEMA = """
CREATE TYPE state AS ENUM ('open'); CREATE TYPE reference AS (target regclass, state state);
CREATE TABLE audit (target regclass PRIMARY KEY, n int, targets regclass[], kind regtype, reference reference)"""
NESTED_STATEMENTS = [
    "INSERT INTO audit VALUES ('orders', 0, '{orders,new_orders}', 'address', '(orders,open)')",
    "INSERT INTO audit VALUES ('pg_class')",
    "ALTER TABLE audit ADD source regclass DEFAULT 'orders'",
    "UPDATE audit SET n = n + 1 WHERE target = 'orders'::regclass",
    "DELETE FROM audit WHERE target = 'pg_class'::regclass",
    "ALTER TABLE orders RENAME TO old; ALTER TYPE address RENAME TO place",
    "ALTER TABLE audit REPLICA IDENTITY FULL; DELETE FROM audit",
    "DROP TABLE audit, old; DROP TYPE reference",
]


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


def check_sent_value(url: str, type_name: str, value: str, later_statement: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"{SCHEMA}; CREATE TABLE audit (id int PRIMARY KEY, value {type_name})")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        try:
            connection.execute(f"INSERT INTO audit VALUES (1, '{value}')")
            connection.execute(later_statement)
            [_begin, insert, _commit] = read_changes(connection, "feed", "shop")
        finally:
            connection.execute("SELECT pg_drop_replication_slot('feed')")
    # The 15 bytes are the tags, the column count, the first value and the header of the second.
    assert insert.split(b" in ")[0][15:].decode() == value


@pytest.mark.parametrize("name", CASES)
def test_later_ddl_does_not_change_sent_value(shared_cluster, name: str) -> None:
    check_sent_value(shared_cluster.get_postgres_url(), *CASES[name])


@pytest.mark.parametrize("search_path", ["public", "''"])
def test_messages_equal_those_of_stock_postgres(shared_cluster, stock_url: str, search_path: str) -> None:
    def read_messages(url: str) -> list[bytes]:
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(f"{SCHEMA}; {NESTED_SCHEMA}")
            connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
            try:
                for statement in NESTED_STATEMENTS:
                    connection.execute(statement)
                connection.execute(f"SET search_path = {search_path}")
                return read_changes(connection, "feed", "shop")
            finally:
                connection.execute("SELECT pg_drop_replication_slot('feed')")

    assert read_messages(shared_cluster.get_postgres_url()) == read_messages(stock_url)


@pytest.mark.xfail(
    strict=True,
    reason="wrong answer: For rows of `waterline load`, the feed sends a `regclass` under its current name.",
)
def test_loaded_value_has_name_of_its_commit(shared_cluster, tmp_path: Path) -> None:
    (tmp_path / "rows.csv").write_text("1,orders\n")
    with shared_cluster.connect_postgres() as connection:
        connection.execute(f"{SCHEMA}; CREATE TABLE audit (id int PRIMARY KEY, value regclass)")
        connection.execute("SELECT pg_create_logical_replication_slot('loaded', 'pgoutput', true)")
        shared_cluster.run_command("load", "audit", tmp_path / "rows.csv")
        connection.execute("ALTER TABLE orders RENAME TO old")
        assert b"orders" in read_changes(connection, "loaded", "shop")[1]
