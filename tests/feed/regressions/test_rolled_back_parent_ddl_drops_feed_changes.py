"""DDL of a partitioned table that was rolled back must not affect the feed of later transactions."""

from collections.abc import Iterator

import psycopg
import pytest

from harness.change_feed import read_changes
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
DROP PUBLICATION IF EXISTS shop; DROP SCHEMA IF EXISTS sales, archive, partitions CASCADE;
CREATE SCHEMA sales; CREATE SCHEMA archive; CREATE SCHEMA partitions;
CREATE TABLE sales.orders (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE partitions.orders_default PARTITION OF sales.orders DEFAULT;
CREATE PUBLICATION shop FOR TABLES IN SCHEMA sales WITH (publish_via_partition_root)"""
ABORTED_TRANSACTIONS = {
    "set_schema": ["ALTER TABLE sales.orders SET SCHEMA archive", "INSERT INTO archive.orders VALUES (0)"],
    "rename": ["ALTER TABLE sales.orders RENAME TO old_orders", "INSERT INTO sales.old_orders VALUES (0)"],
}
INSERT = "INSERT INTO partitions.orders_default VALUES"
SCRIPTS = {
    "savepoint": f"BEGIN; SAVEPOINT s; ALTER TABLE sales.orders SET SCHEMA archive; {INSERT} (1); ROLLBACK TO s; END",
    "type_name": f"BEGIN; ALTER TYPE sales.state RENAME TO other; {INSERT} (1); ROLLBACK",
}


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


def check_later_inserts(url: str, aborted_statements: list[str]) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        try:
            for statement in ["BEGIN", *aborted_statements, "ROLLBACK"]:
                connection.execute(statement)
            for order_id in range(1, 11):
                connection.execute(f"INSERT INTO sales.orders VALUES ({order_id})")
            inserts = [message for message in read_changes(connection, "feed", "shop") if message[:1] == b"I"]
        finally:
            connection.execute("SELECT pg_drop_replication_slot('feed')")
        assert connection.execute("SELECT count(*) FROM sales.orders").fetchone() == (10,)
    table_names = [b".".join(message.split(b" in ")[1].split(b"\0")[:2]).decode() for message in inserts]
    assert table_names == ["sales.orders"] * 10


@pytest.mark.parametrize("name", ABORTED_TRANSACTIONS)
def test_inserts_after_rolled_back_ddl_are_published(shared_cluster, name: str) -> None:
    check_later_inserts(shared_cluster.get_postgres_url(), ABORTED_TRANSACTIONS[name])


@pytest.mark.parametrize("name", SCRIPTS)
def test_messages_equal_those_of_stock_postgres(shared_cluster, stock_url: str, name: str) -> None:
    def read_messages(url: str) -> list[bytes]:
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(SCHEMA)
            connection.execute("CREATE TYPE sales.state AS ENUM (); ALTER TABLE sales.orders ADD state sales.state")
            connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
            try:
                for statement in [*SCRIPTS[name].split("; "), "INSERT INTO partitions.orders_default VALUES (9)"]:
                    connection.execute(statement)
                return read_changes(connection, "feed", "shop")
            finally:
                connection.execute("SELECT pg_drop_replication_slot('feed')")

    assert read_messages(shared_cluster.get_postgres_url()) == read_messages(stock_url)


def test_insert_follows_parent_within_transaction(shared_cluster) -> None:
    with shared_cluster.connect_postgres() as connection:
        connection.execute(f"{SCHEMA}; ALTER TABLE sales.orders SET SCHEMA archive")
        connection.execute("SELECT pg_create_logical_replication_slot('moved', 'pgoutput', true)")
        connection.execute(f"{INSERT} (1); ALTER TABLE archive.orders SET SCHEMA sales; {INSERT} (2)")
        inserts = [message for message in read_changes(connection, "moved", "shop") if message[:1] == b"I"]
        assert [message.split(b" in ")[0][-1:] for message in inserts] == [b"2"]
