"""A new replication slot must not wait for a transaction that has written nothing."""

import psycopg
import pytest

from harness import Cluster
from harness.change_feed import read_changes
from harness.stock_postgres import run_stock_postgres

SEQUENCES_QUERY = "SELECT last_value FROM pg_sequences"
LOCKING_QUERIES = [
    "EXPLAIN INSERT INTO notes VALUES (1)",
    "PREPARE add_order AS INSERT INTO orders VALUES (1)",
    "LOCK orders IN ROW EXCLUSIVE MODE",
]
EMPTY_WRITE = "SET TRANSACTION READ WRITE; DELETE FROM orders"
STRONG_LOCKS = [f"LOCK notes IN {mode}EXCLUSIVE MODE" for mode in ("", "SHARE ROW ", "SHARE UPDATE ")]
DROP_SLOTS = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
CREATE_SLOT = "SELECT slot_name FROM pg_create_logical_replication_slot('feed', 'pgoutput')"
SCHEMA = """DROP TABLE IF EXISTS orders, notes; DROP PUBLICATION IF EXISTS shop;
    CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE notes (id int);
    CREATE PUBLICATION shop FOR TABLE orders"""


def create_slot_beside_reader(creator_url: str, reader_url: str, query: str) -> None:
    with (
        psycopg.connect(creator_url, autocommit=True) as creator,
        psycopg.connect(reader_url, autocommit=True) as reader,
    ):
        creator.execute(DROP_SLOTS)
        creator.execute(SCHEMA)
        reader.execute(f"BEGIN READ ONLY; {query}".encode())
        creator.execute("SET statement_timeout = '60s'")
        assert creator.execute(CREATE_SLOT).fetchall() == [("feed",)]
        reader.execute("COMMIT")


@pytest.mark.parametrize("reader_index", [0, 1])
def test_slot_is_created_beside_reader_of_sequences(shared_cluster: Cluster, reader_index: int) -> None:
    reader_url = shared_cluster.get_postgres_url(reader_index)
    create_slot_beside_reader(shared_cluster.get_postgres_url(), reader_url, SEQUENCES_QUERY)


@pytest.mark.parametrize("reader_index", [0, 1])
@pytest.mark.parametrize("query", [*LOCKING_QUERIES, EMPTY_WRITE, *STRONG_LOCKS])
def test_slot_is_created_beside_lock_without_write(shared_cluster: Cluster, reader_index: int, query: str) -> None:
    create_slot_beside_reader(shared_cluster.get_postgres_url(), shared_cluster.get_postgres_url(reader_index), query)


@pytest.mark.parametrize("writer_index", [0, 1])
@pytest.mark.parametrize("is_detached", [False, True])
def test_slot_waits_for_write_after_empty_one(shared_cluster: Cluster, writer_index: int, is_detached: bool) -> None:
    with shared_cluster.connect_postgres() as creator, shared_cluster.connect_postgres(writer_index) as writer:
        creator.execute(f"{DROP_SLOTS}; {SCHEMA}")
        writer.execute(f"SET waterline.enable_detached_blocks = {is_detached}".encode())
        for statement in ["BEGIN", "DELETE FROM notes", "INSERT INTO notes VALUES (1)", "TABLE notes"]:
            writer.execute(statement.encode())
        creator.execute("SET lock_timeout = '500ms'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            creator.execute(CREATE_SLOT)


@pytest.mark.parametrize("writer_index", [0, 1])
def test_write_after_slot_creation_is_sent(shared_cluster: Cluster, writer_index: int) -> None:
    with shared_cluster.connect_postgres() as creator, shared_cluster.connect_postgres(writer_index) as writer:
        creator.execute(f"{DROP_SLOTS}; {SCHEMA}")
        writer.execute("INSERT INTO notes VALUES (1)")
        writer.execute("BEGIN; DELETE FROM notes WHERE id = 0")
        creator.execute("ALTER PUBLICATION shop ADD TABLE notes")
        creator.execute(CREATE_SLOT)
        writer.execute("INSERT INTO notes VALUES (2); COMMIT")
        assert [message[:1] for message in read_changes(creator, "feed", "shop")] == [b"B", b"I", b"C"]


@pytest.mark.parametrize("writer_index", [0, 1])
def test_write_under_exclusive_lock_is_sent(shared_cluster: Cluster, writer_index: int) -> None:
    with shared_cluster.connect_postgres() as creator, shared_cluster.connect_postgres(writer_index) as writer:
        creator.execute(f"{DROP_SLOTS}; {SCHEMA}; SET statement_timeout = '60s'")
        writer.execute("BEGIN; LOCK orders IN EXCLUSIVE MODE")
        creator.execute(CREATE_SLOT)
        writer.execute("INSERT INTO orders VALUES (1); COMMIT")
        assert [message[:1] for message in read_changes(creator, "feed", "shop")] == [b"B", b"I", b"C"]


@pytest.mark.parametrize("writer_index", [0, 1])
@pytest.mark.parametrize(
    "statement",
    ["ALTER PUBLICATION shop ADD TABLE notes", "TRUNCATE orders", f"{STRONG_LOCKS[0]}; INSERT INTO notes VALUES (1)"],
)
def test_slot_waits_for_change_under_strong_lock(shared_cluster: Cluster, writer_index: int, statement: str) -> None:
    with shared_cluster.connect_postgres() as creator, shared_cluster.connect_postgres(writer_index) as writer:
        creator.execute(f"{DROP_SLOTS}; {SCHEMA}")
        writer.execute(f"BEGIN; {statement}".encode())
        creator.execute("SET lock_timeout = '500ms'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            creator.execute(CREATE_SLOT)


def test_stock_postgres_control() -> None:
    with run_stock_postgres("wal_level=logical") as url:
        create_slot_beside_reader(url, url, "; ".join([EMPTY_WRITE, SEQUENCES_QUERY, *LOCKING_QUERIES, *STRONG_LOCKS]))
