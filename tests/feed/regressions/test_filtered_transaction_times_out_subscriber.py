"""A sender that filters out the changes of a large transaction must still send keepalives."""

import time
from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.engines import quote_literal
from harness.stock_postgres import run_stock_postgres

pytestmark = pytest.mark.timing

# Of `wal_receiver_timeout` and `wal_sender_timeout`. Their default of 60 s takes 30 times as many rows.
TIMEOUT_SECONDS = 2
DELIVERY_TIMEOUT_SECONDS = 180
TABLE = "CREATE TABLE orders (id bigint PRIMARY KEY, region text)"
# Takes about 0.1 ms for each row, so that a small transaction suffices.
SLOW_FILTER = "md5(repeat(region, 20000)) = md5(repeat('DE', 20000))"
ROW_COUNT = 60_000


def check_later_order_arrives(
    publisher_url: str,
    row_filter: str,
    write_history: Callable[[psycopg.Connection], object],
) -> None:
    settings = [f"wal_receiver_timeout={TIMEOUT_SECONDS}s", "wal_retrieve_retry_interval=500ms"]
    with (
        run_stock_postgres(*settings) as subscriber_url,
        psycopg.connect(subscriber_url, autocommit=True) as subscriber,
        psycopg.connect(publisher_url, autocommit=True) as publisher,
    ):
        publisher.execute(TABLE)
        publisher.execute(f"CREATE PUBLICATION shop FOR TABLE orders WHERE ({row_filter}) WITH (publish = 'insert')")
        conninfo = quote_literal(make_conninfo(publisher_url, options=f"-c wal_sender_timeout={TIMEOUT_SECONDS}s"))
        subscriber.execute(TABLE)
        subscriber.execute(f"CREATE SUBSCRIPTION shop CONNECTION {conninfo} PUBLICATION shop WITH (copy_data = false)")
        write_history(publisher)
        publisher.execute("INSERT INTO orders VALUES (0, 'DE')")
        deadline = time.monotonic() + DELIVERY_TIMEOUT_SECONDS
        while not (rows := subscriber.execute("TABLE orders").fetchall()) and time.monotonic() < deadline:
            time.sleep(0.5)
        [(log,)] = subscriber.execute("SELECT pg_read_file('log')")
        timeout_count = log.count("terminating logical replication worker due to timeout")
        assert rows == [(0, "DE")], f"the subscriber has timed out {timeout_count} times"


def insert_history(publisher: psycopg.Connection) -> None:
    publisher.execute(f"INSERT INTO orders SELECT id, 'US' FROM generate_series(1, {ROW_COUNT}) id")


def test_subscriber_passes_filtered_load(cluster, tmp_path: Path) -> None:
    path = tmp_path / "history.csv"
    with path.open("w") as file:
        file.writelines(f"{order_id},US\n" for order_id in range(1, ROW_COUNT + 1))

    def load_history(_: psycopg.Connection) -> None:
        cluster.run_command("load", "--jobs=2", "orders", path)
        path.unlink()

    check_later_order_arrives(cluster.get_postgres_url(), SLOW_FILTER, load_history)


def test_subscriber_passes_filtered_insert(cluster) -> None:
    check_later_order_arrives(cluster.get_postgres_url(), SLOW_FILTER, insert_history)
