"""Scans that storage filters, and parallel queries, give the rows that a heap gives."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from harness.oracle import Oracle

ROW_COUNT = 150_000
FORCE_PARALLEL = """SET waterline.enable_offload = off;
    SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0"""
SUMMARY = "SELECT count(*), sum(id), sum(amount), max(label) FROM events"
FILTERS = [
    "quantity < 5",
    "5 >= quantity AND quantity > 3",
    "quantity = 7::bigint AND id <> 7",
    "quantity > 3000000000",
    "quantity < NULL::int",
    "quantity > (SELECT 990)",
    "occurred_at >= '2025-01-02' AND occurred_at < '2025-01-02 01:00'",
    "occurred_at > now() + interval '100 years'",
    "occurred_at < '1900-01-01'",
    "occurred_at < 'infinity'",
    "occurred_at >= date '2025-01-02'",
    "day = '2025-01-03'",
    "label = 'label 42'",
    "label < 'label 2'",
    "added = 5",
    "added > 5",
]


@pytest.fixture(scope="module")
def oracle(shared_cluster: Cluster) -> Iterator[Oracle]:
    """The table has rows in several overlapping files, deleted rows, and changes that may be above the watermark."""
    with Oracle.connect(shared_cluster) as oracle:
        for statement in [
            "CREATE TABLE events (id int PRIMARY KEY, quantity int, occurred_at timestamptz, day date, label text, "
            "amount numeric(10,2))",
            "INSERT INTO events SELECT n, nullif(n % 1000, 4), timestamptz '2025-01-01' + n * interval '1 second', "
            f"date '2025-01-01' + n % 30, 'label ' || n % 100, n / 100.0 FROM generate_series(1, {ROW_COUNT}) AS n",
            "UPDATE events SET occurred_at = 'infinity' WHERE id % 9001 = 0",
            "UPDATE events SET occurred_at = '-infinity', quantity = 1 WHERE id % 9001 = 1",
            "ALTER TABLE events ADD added int DEFAULT 5",
            "UPDATE events SET added = 6, quantity = 999 - quantity WHERE id % 50 = 2",
            "DELETE FROM events WHERE id % 70 = 3",
        ]:
            shared_cluster.tier()
            oracle.check_statements(statement)
        oracle.check_statements("ANALYZE events")
        yield oracle


def count_launched_workers(connection: psycopg.Connection, query: str) -> int:
    lines = connection.execute(f"EXPLAIN ANALYZE {query}".encode()).fetchall()
    return sum(int(line.split()[-1]) for (line,) in lines if "Workers Launched" in line)


@pytest.mark.parametrize("worker_count", [0, 3])
def test_filtered_scans_match_heap(oracle: Oracle, worker_count: int) -> None:
    oracle.stored.execute(f"{FORCE_PARALLEL}; SET max_parallel_workers_per_gather = {worker_count}".encode())
    assert count_launched_workers(oracle.stored, SUMMARY) == worker_count
    for condition in FILTERS:
        oracle.check_statements(
            "UPDATE events SET quantity = (quantity + 3) % 1000 WHERE id BETWEEN 70000 AND 70010",
            f"{SUMMARY} WHERE {condition}",
            f"SELECT id FROM events WHERE id > 20000 AND {condition} ORDER BY id DESC LIMIT 15000",
        )
    oracle.check_statements(
        "SET plan_cache_mode = force_generic_plan",
        f"PREPARE summary_{worker_count} AS {SUMMARY} WHERE quantity <= $1",
        f"EXECUTE summary_{worker_count} (2)",
        f"EXECUTE summary_{worker_count} (500)",
        "SELECT bound, (SELECT sum(id) FROM events WHERE quantity < bound) FROM generate_series(0, 20, 10) AS bound",
        "SELECT a.quantity, sum(b.amount) FROM events AS a JOIN events AS b ON b.id = a.id + 1 GROUP BY 1",
        "SELECT count(*) FROM (SELECT FROM events WHERE label <> '' LIMIT 100) AS head",
        "SELECT count(*) FROM events WHERE ctid IN (SELECT any_value(ctid) FROM events GROUP BY label)",
        "SELECT 1 / (id - 140000) FROM events",
        "BEGIN",
        "DELETE FROM events WHERE quantity >= 990 RETURNING id",
        "ROLLBACK",
    )


def test_restarted_parallel_scan_returns_each_row_once(oracle: Oracle) -> None:
    oracle.stored.execute(f"{FORCE_PARALLEL}; SET max_parallel_workers_per_gather = 2".encode())
    query = (
        "SELECT * FROM (SELECT day, count(*) FROM events GROUP BY 1) AS days "
        "RIGHT JOIN (VALUES (1), (2), (3)) AS repeats ON true"
    )
    oracle.check_statements("BEGIN", "SET LOCAL enable_material = off", query)
    assert count_launched_workers(oracle.stored, query) == 2
    oracle.check_statements("COMMIT")


def test_workers_read_at_the_position_of_their_leader(oracle: Oracle) -> None:
    reader, writer = oracle.stored, oracle.nodes[1]
    reader.execute(f"{FORCE_PARALLEL}; SET max_parallel_workers_per_gather = 2".encode())
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL parallel_leader_participation = off")
    expected_rows = reader.execute(SUMMARY).fetchall()
    [(lsn,)] = writer.execute("SELECT waterline.current_lsn()").fetchall()
    writer.execute("INSERT INTO events (id) VALUES (-1)")
    assert count_launched_workers(reader, SUMMARY) == 2
    assert reader.execute(SUMMARY).fetchall() == expected_rows
    reader.execute(f"COMMIT; SET waterline.read_lsn = {lsn}".encode())
    assert reader.execute(SUMMARY).fetchall() == expected_rows
    reader.execute("RESET waterline.read_lsn")
    assert reader.execute(SUMMARY).fetchall() != expected_rows
    writer.execute("DELETE FROM events WHERE id = -1")


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM events WHERE id < 1000",
        "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "CREATE TABLE copied AS SELECT * FROM events WHERE quantity = 1",
        "TRUNCATE events",
    ],
)
def test_transaction_with_private_state_starts_no_workers(oracle: Oracle, statement: str) -> None:
    oracle.stored.execute(f"{FORCE_PARALLEL}; SET max_parallel_workers_per_gather = 2".encode())
    oracle.check_statements("BEGIN", statement, SUMMARY)
    assert count_launched_workers(oracle.stored, SUMMARY) == 0
    oracle.check_statements("ROLLBACK")
