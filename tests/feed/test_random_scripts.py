"""Compares the feed's messages with stock PostgreSQL's for seeded scripts of writes, DDL and rollbacks."""

import random
from collections.abc import Iterator

import psycopg
import pytest

from harness.change_feed import read_changes
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

STATEMENT_COUNT = 250
SCHEMA = """
DROP PUBLICATION IF EXISTS shop; DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE target ();
CREATE TABLE plain (id int PRIMARY KEY, n int); CREATE TABLE parent (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF parent FOR VALUES FROM (0) TO (4); CREATE TABLE high PARTITION OF parent DEFAULT;
CREATE PUBLICATION shop FOR ALL TABLES"""
# Each write changes at most one row, so the order of a scan does not matter.
WRITES = [
    "INSERT INTO {table} (id, n) VALUES ({key}, {number}) ON CONFLICT (id) DO UPDATE SET n = {number}",
    "UPDATE {table} SET n = n + 1 WHERE id = {key}",
    "UPDATE {table} SET id = {number} WHERE id = {key} AND NOT EXISTS (SELECT FROM {table} WHERE id = {number})",
    "DELETE FROM {table} WHERE id = {key}",
]
DDL = [
    "ALTER TABLE {table} ADD IF NOT EXISTS extra int DEFAULT {number}",
    "ALTER TABLE {table} ADD IF NOT EXISTS link regclass DEFAULT 'target'",
    "ALTER TABLE {table} DROP IF EXISTS extra",
    "ALTER TABLE {table} ALTER n TYPE bigint",
    "ALTER TABLE {table} ALTER n TYPE int",
    "ALTER TABLE {leaf} REPLICA IDENTITY FULL",
    "ALTER TABLE {leaf} REPLICA IDENTITY DEFAULT",
    "ALTER TABLE IF EXISTS target RENAME TO renamed",
    "ALTER TABLE IF EXISTS renamed RENAME TO target",
    "TRUNCATE {table}",
]
CONTROL = ["BEGIN", "BEGIN; SAVEPOINT s", "COMMIT", "ROLLBACK", "ROLLBACK TO s"]


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


def run_script(url: str, seed: int) -> tuple[list[str | None], list[bytes]]:
    """Returns the SQLSTATE of each statement, and the feed's messages."""
    generator, sqlstates = random.Random(seed), []
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        for _ in range(STATEMENT_COUNT):
            [templates] = generator.choices([WRITES, DDL, CONTROL], [6, 1.5, 2])
            statement = generator.choice(templates).format(
                table=generator.choice(["plain", "parent"]),
                leaf=generator.choice(["plain", "low", "high"]),
                key=generator.randrange(8),
                number=generator.randrange(8),
            )
            sqlstates.append(run_statement(connection, statement).sqlstate)
        connection.execute("COMMIT")
        messages = read_changes(connection, "feed", "shop")
        connection.execute("SELECT pg_drop_replication_slot('feed')")
    return sqlstates, messages


@pytest.mark.parametrize("seed", range(5))
def test_messages_equal_those_of_stock_postgres(shared_cluster, stock_url: str, seed: int) -> None:
    sqlstates, messages = run_script(shared_cluster.get_postgres_url(), seed)
    expected_sqlstates, expected_messages = run_script(stock_url, seed)
    assert sqlstates == expected_sqlstates
    assert expected_messages
    for actual, expected in zip(messages, expected_messages, strict=True):
        assert actual == expected, (actual, expected)
