"""A cluster of each earlier format version opens whole. Stock PostgreSQL runs the same history for comparison."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import duckdb
import psycopg
import pytest

from harness import ENGINES, Cluster, wait_until
from harness.engines import Row, attach_catalog, create_duckdb, normalize_rows
from harness.oracle import run_statement
from harness.ports import reserve_ports
from harness.stock_postgres import run_stock_postgres
from upgrade.archive import extract_archive
from upgrade.history import (
    AFTER_PIN,
    BACKUP_DIRECTORY,
    BEFORE_PIN,
    CLERK_PASSWORD,
    PIN_NAME,
    UNFOLDED,
)

ANALYTICS_TABLES = ["scalars", "customers", "orders", "deletions"]
OTHER_RELATIONS = ["structures", "exceptional", "fees", "events", "events_high", "notes", "revenue", "first_revenue"]
POSTGRES_QUERIES = [
    *(f"SELECT * FROM {name}" for name in ANALYTICS_TABLES + OTHER_RELATIONS),
    "SELECT count(DISTINCT number), sum(order_id) FROM invoices",
    "SELECT * FROM orders WHERE id IN (1, 2, 3, 4, 5, 100, 4999)",
    "SELECT * FROM orders WHERE email = 'moved-again@example.com'",
    "SELECT * FROM orders WHERE upper(status) = 'REFUNDED' AND total > 100",
    "SELECT * FROM customers WHERE phone = 'phone 7'",
    "SELECT * FROM fees WHERE amount > 10 ORDER BY amount",
]
ANALYTICS_QUERIES = [
    *(f"SELECT * FROM {name}" for name in ANALYTICS_TABLES),
    "SELECT id FROM events",
    "SELECT id, body FROM notes",
]
# The files of format 1 have these numbers as text, and the padding of `code`.
ICEBERG_QUERIES = [
    "SELECT max(amount), sum(listed) FROM fees",
    "SELECT id FROM fees WHERE code = 'ab'",
    "SELECT max(amount) FROM events",
    "SELECT max(fee) FROM notes",
]
PIN_QUERY = "SELECT * FROM orders"
NEW_WRITES = [
    "UPDATE orders SET status = 'refunded', total = total / 2 WHERE id % 50 = {step}",
    "DELETE FROM orders WHERE id % 50 = 10 + {step}",
    "UPDATE customers SET email = 'new ' || email WHERE phone = 'phone 2{step}'",
    "INSERT INTO customers VALUES ('duplicate', 'phone 1{step}')",
    "INSERT INTO orders VALUES (0, 'no customer')",
    "INSERT INTO invoices (order_id) VALUES ({step})",
    "INSERT INTO fees VALUES (10 + {step}, {step}.25, 1, 'n')",
    "UPDATE events SET id = id + 200 WHERE id = {step}",
    "UPDATE scalars SET small = {step}; UPDATE structures SET cash = {step}; UPDATE exceptional SET id = id + 1",
]


@pytest.fixture
def archive_directory(format_version: int) -> Iterator[Path]:
    with extract_archive(format_version) as directory:
        yield directory


@pytest.fixture
def old_cluster(archive_directory: Path) -> Iterator[Cluster]:
    with Cluster.create(archive_directory) as cluster:
        yield cluster


@pytest.fixture
def stock() -> Iterator[psycopg.Connection[Row]]:
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        yield connection


def check_all_engines(cluster: Cluster, stock: psycopg.Connection[Row]) -> None:
    for compute_index in range(2):
        with cluster.connect_postgres(compute_index) as connection:
            connection.execute("SET enable_seqscan = off")
            for sql in POSTGRES_QUERIES:
                expected = run_statement(stock, sql)
                assert expected.rows and run_statement(connection, sql) == expected, sql
        cluster.tier(evict=True)
    for sql in ANALYTICS_QUERIES:
        expected_rows = Counter(normalize_rows(stock.execute(sql).fetchall()))
        for engine in ENGINES:
            assert Counter(cluster.query(sql, engine)) == expected_rows, (engine, sql)
    for sql in ICEBERG_QUERIES:
        assert cluster.query(sql, "duckdb") == stock.execute(sql).fetchall(), sql
    with pytest.raises(duckdb.Error, match="cannot hold"):
        cluster.query("SELECT * FROM exceptional", "duckdb")
    cluster.run_command("verify")


def check_pin(cluster: Cluster, expected_rows: list[Row], format_version: int) -> None:
    [pin_line] = (line for line in cluster.run_command("pin list").splitlines() if line.startswith(PIN_NAME))
    for engine in ("postgres", "query-server"):
        assert sorted(cluster.query(PIN_QUERY, engine, at_lsn=int(pin_line.split()[1]))) == expected_rows, engine
    token = cluster.get_config()["credentials"]["analytics_token"]
    with create_duckdb() as connection:
        attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", token, f"public_pin_{PIN_NAME}")
        assert sorted(connection.execute(PIN_QUERY).fetchall()) == expected_rows
        if format_version == 1:
            with pytest.raises(duckdb.Error, match="earlier format"):
                connection.execute("SELECT max(amount) FROM fees")
        else:
            assert connection.execute("SELECT max(amount) FROM fees").fetchall() == [(100,)]


@pytest.mark.parametrize("format_version", [1, 2, 3, 4, 5])
def test_old_cluster_opens_whole_and_accepts_writes(old_cluster: Cluster, stock, format_version: int) -> None:
    for script in BEFORE_PIN:
        stock.execute(script)
    pinned_rows = sorted(stock.execute(PIN_QUERY).fetchall())
    for script in AFTER_PIN + UNFOLDED:
        stock.execute(script)
    check_all_engines(old_cluster, stock)
    check_pin(old_cluster, pinned_rows, format_version)
    assert old_cluster.run_psql("-c", "SELECT max(rate) FROM rates", database="second") == "13.5\n"
    with old_cluster.connect_postgres(user="clerk", password=CLERK_PASSWORD) as connection:
        assert run_statement(connection, PIN_QUERY) == run_statement(stock, PIN_QUERY)
        assert run_statement(connection, "SELECT * FROM customers").sqlstate == "42501"

    with old_cluster.connect_postgres() as connection:
        for step in range(9):
            for sql in (template.format(step=step) for template in NEW_WRITES):
                assert run_statement(connection, sql) == run_statement(stock, sql), sql
            old_cluster.tier()
        for sql in ("ALTER TABLE scalars ADD COLUMN added int DEFAULT 7", "CREATE INDEX ON orders (total)"):
            assert run_statement(connection, sql) == run_statement(stock, sql), sql
    old_cluster.run_command("tier", "--compact")
    wait_until(old_cluster.count_compactions, "a compaction")
    old_cluster.stop()
    old_cluster.start()
    check_all_engines(old_cluster, stock)
    check_pin(old_cluster, pinned_rows, format_version)


@pytest.mark.parametrize("format_version", [2, 3, 4, 5])
def test_old_backup_starts_and_can_be_copied(archive_directory: Path, stock) -> None:
    for script in BEFORE_PIN:
        stock.execute(script)

    def check_orders(cluster: Cluster) -> None:
        cluster.tier()
        for engine in ENGINES:
            assert sorted(cluster.query(PIN_QUERY, engine)) == sorted(stock.execute(PIN_QUERY).fetchall()), engine
        cluster.run_command("verify")

    with Cluster.create(archive_directory / BACKUP_DIRECTORY) as backup:
        check_orders(backup)
        copy = Cluster(archive_directory / "copy")
        with reserve_ports() as base_port:
            copy.run_local("create", f"--base-port={base_port}")
            try:
                copy.run_command("restore", "--from", backup.config_path)
            finally:
                copy.stop()
        backup.query("DELETE FROM orders")
    with Cluster.create(copy.directory):
        for execute in (copy.query, stock.execute):
            execute("UPDATE orders SET total = 0 WHERE id < 50")
        check_orders(copy)


@pytest.mark.parametrize("format_version", [1])
def test_index_of_format_1_never_keeps_an_outdated_entry(old_cluster: Cluster) -> None:
    with old_cluster.connect_postgres() as connection:
        connection.execute("SET enable_seqscan = off")
        for column, reindex in [("arrival", "arrival_days"), ("departure", "CONCURRENTLY early_departures")]:
            update = f"UPDATE visits SET {column} = '2024-03-05' WHERE id = "
            connection.execute(f"{update} 1".encode())
            # In this time zone `get_day` does not give the value that was indexed.
            shifted_update = f"SET LOCAL TimeZone = 'Asia/Tokyo'; {update} 2"
            assert run_statement(connection, shifted_update).sqlstate == "55000"
            connection.execute(f"REINDEX INDEX {reindex}".encode())
            connection.execute(f"{shifted_update}; {update} 1".encode())
            query = f"SELECT id FROM visits WHERE get_day({column}) = '2024-01-01'"
            assert connection.execute(query.encode()).fetchall() == [(3,)]
        query = "SELECT id FROM visits WHERE get_day(arrival) = '2024-03-05'"
        assert sorted(connection.execute(query.encode())) == [(1,), (2,)]
        # `verify` recomputes the entries in the default time zone.
        connection.execute("UPDATE visits SET arrival = '2024-03-06' WHERE id < 3")
    old_cluster.tier()
    old_cluster.run_command("verify")
