"""A new replication slot must not wait for a transaction that has written nothing."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SEQUENCES_QUERY = "SELECT last_value FROM pg_sequences"
EXPLAIN_QUERY = "EXPLAIN INSERT INTO notes VALUES (1)"
SCHEMA = """DROP TABLE IF EXISTS orders, notes; DROP PUBLICATION IF EXISTS shop;
    CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE notes (id int);
    CREATE PUBLICATION shop FOR TABLE orders"""


def create_slot_beside_reader(creator_url: str, reader_url: str, query: str, timeout: str = "60s") -> None:
    with (
        psycopg.connect(creator_url, autocommit=True) as creator,
        psycopg.connect(reader_url, autocommit=True) as reader,
    ):
        creator.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
        creator.execute(SCHEMA)
        reader.execute(f"BEGIN READ ONLY; {query}".encode())
        creator.execute(f"SET statement_timeout = '{timeout}'".encode())
        creation = creator.execute("SELECT slot_name FROM pg_create_logical_replication_slot('feed', 'pgoutput')")
        assert creation.fetchall() == [("feed",)]
        reader.execute("COMMIT")


@pytest.mark.parametrize("reader_index", [0, 1])
def test_slot_is_created_beside_reader_of_sequences(shared_cluster: Cluster, reader_index: int) -> None:
    reader_url = shared_cluster.get_postgres_url(reader_index)
    create_slot_beside_reader(shared_cluster.get_postgres_url(), reader_url, SEQUENCES_QUERY)


@pytest.mark.xfail(
    strict=True,
    reason="hang: Creating a slot waits for a transaction that has locked a table for writing but has written nothing.",
)
def test_slot_is_created_beside_explained_insert(shared_cluster: Cluster) -> None:
    url = shared_cluster.get_postgres_url()
    create_slot_beside_reader(url, url, EXPLAIN_QUERY, timeout="3s")


def test_stock_postgres_control() -> None:
    with run_stock_postgres("wal_level=logical") as url:
        create_slot_beside_reader(url, url, f"{SEQUENCES_QUERY}; {EXPLAIN_QUERY}")
