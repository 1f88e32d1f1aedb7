"""Loads a long order history through PostgreSQL, refunds orders all over it, and scans it in each engine.

Each transaction also records its totals in a ledger, which the scans must reproduce.
"""

import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg

from bench.cold_tier.common import count_get_requests, measure_seconds, run_tool
from harness import Cluster
from harness.engines import Row

SCHEMA = """
CREATE TABLE IF NOT EXISTS order_history (
    order_id bigint PRIMARY KEY, placed_at timestamptz NOT NULL, region text NOT NULL,
    total_amount numeric(12,2) NOT NULL, refunded_amount numeric(12,2) NOT NULL);
CREATE TABLE IF NOT EXISTS ledger (order_count bigint, total_amount numeric(20,2), refunded_amount numeric(20,2))
"""
INSERT_CHUNK = """
WITH inserted AS (
    INSERT INTO order_history
    SELECT order_id, timestamptz '2022-01-01' + order_id * interval '150 milliseconds',
           ('{us-east,us-west,uk,germany}'::text[])[1 + (hashint8(-order_id) & 3)],
           (500 + (hashint8(order_id) & 32767)) * 0.01, 0
    FROM generate_series(%s::bigint, %s::bigint) AS order_id
    RETURNING total_amount)
INSERT INTO ledger SELECT count(*), sum(total_amount), 0 FROM inserted
"""
REFUND = """
WITH refunded AS (UPDATE order_history SET refunded_amount = refunded_amount + 1.25 WHERE order_id = %s RETURNING 1)
INSERT INTO ledger SELECT 0, 0, 1.25 FROM refunded
"""
LAST_ID = "SELECT order_id FROM order_history WHERE order_id BETWEEN %s AND %s ORDER BY order_id DESC LIMIT 1"
HISTORY_TOTALS = "SELECT count(*), sum(total_amount), sum(refunded_amount) FROM order_history"
LEDGER_TOTALS = "SELECT sum(order_count), sum(total_amount), sum(refunded_amount) FROM ledger"
CHUNK_ROW_COUNT = 500_000
LOAD_SESSION_COUNT = 12
REFUND_SESSION_COUNT = 32
REFUND_SECONDS = 15
POSTGRES_SCAN_ROW_COUNT = 10_000_000


def execute_with_retries(connection: psycopg.Connection[Row], sql: str, parameters: list[int]) -> int:
    """Returns the row count. A failover of a page server aborts the transactions that hold its locks."""
    while True:
        with suppress(psycopg.errors.SerializationFailure):
            return connection.execute(sql, parameters).rowcount


def load_history(cluster: Cluster, row_count: int, max_seconds: int) -> None:
    """Extends the history to `row_count` orders, or as far as `max_seconds` allow. A later call continues it."""
    cluster.query(SCHEMA)
    old_row_count = count_orders(cluster)
    first_ids = iter(range(1, row_count + 1, CHUNK_ROW_COUNT))
    compute_count = len(cluster.get_node_names("compute"))
    start_time = time.monotonic()

    def insert_chunks(session_index: int) -> None:
        with cluster.connect_postgres(session_index % compute_count) as connection:
            while time.monotonic() < start_time + max_seconds and (first_id := next(first_ids, None)):
                last_id = min(first_id + CHUNK_ROW_COUNT - 1, row_count)
                [loaded_id] = connection.execute(LAST_ID, [first_id, last_id]).fetchone() or [first_id - 1]
                if loaded_id < last_id:
                    execute_with_retries(connection, INSERT_CHUNK, [loaded_id + 1, last_id])

    with ThreadPoolExecutor(LOAD_SESSION_COUNT) as executor:
        list(executor.map(insert_chunks, range(LOAD_SESSION_COUNT)))
    print(f"Loaded {count_orders(cluster) - old_row_count:,} rows in {time.monotonic() - start_time:.0f} s", flush=True)


def count_orders(cluster: Cluster) -> int:
    return int(cluster.query(LEDGER_TOTALS)[0][0] or 0)


def refund_random_orders(cluster: Cluster, row_count: int) -> None:
    compute_count = len(cluster.get_node_names("compute"))
    old_request_count = count_get_requests(cluster)
    end_time = time.monotonic() + REFUND_SECONDS

    def run_refunds(session_index: int) -> list[float]:
        latencies = []
        with cluster.connect_postgres(session_index % compute_count) as connection:
            while (start_time := time.monotonic()) < end_time:
                order_id = random.randint(1, row_count)
                if execute_with_retries(connection, REFUND, [order_id]) != 1:
                    raise AssertionError(f"order {order_id} is missing")
                latencies.append(time.monotonic() - start_time)
        return latencies

    with ThreadPoolExecutor(REFUND_SESSION_COUNT) as executor:
        latencies = [value for values in executor.map(run_refunds, range(REFUND_SESSION_COUNT)) for value in values]
    percentiles = statistics.quantiles(latencies, n=100)
    print(f"{len(latencies):,} cold refunds: p50 {percentiles[49] * 1000:.0f} ms, p99 {percentiles[98] * 1000:.0f} ms")
    print(f"{(count_get_requests(cluster) - old_request_count) / len(latencies):.1f} GETs per refund, by all roles")


def check_scans(cluster: Cluster, row_count: int) -> None:
    expected_totals = cluster.query(LEDGER_TOTALS)
    first_id = random.randint(1, max(1, row_count - POSTGRES_SCAN_ROW_COUNT))
    range_totals = f"{HISTORY_TOTALS} WHERE order_id >= {first_id} AND order_id < {first_id + POSTGRES_SCAN_ROW_COUNT}"
    with cluster.connect_duckdb() as connection:
        connection.execute("SET threads = 32")
        results = {"DuckDB": measure_seconds(lambda: connection.execute(HISTORY_TOTALS).fetchall())}
        expected_range_totals = connection.execute(range_totals).fetchall()
    results["the query server"] = measure_seconds(lambda: cluster.query(HISTORY_TOTALS, "query-server"))
    for engine, (seconds, totals) in results.items():
        if totals != expected_totals:
            raise AssertionError(f"{engine} returned {totals}, expected {expected_totals}")
        print(f"Exact totals of {row_count:,} rows from {engine} in {seconds:.1f} s")
    seconds, totals = measure_seconds(lambda: cluster.query(range_totals))
    if totals != expected_range_totals:
        raise AssertionError(f"PostgreSQL returned {totals}, expected {expected_range_totals}")
    print(f"Exact totals of {totals[0][0]:,} rows from PostgreSQL in {seconds:.1f} s")


def measure_history(cluster: Cluster) -> None:
    row_count = count_orders(cluster)
    cluster.tier(evict=True)
    refund_random_orders(cluster, row_count)
    cluster.tier()
    check_scans(cluster, row_count)
    tables = run_tool(cluster, "--table=order_history", "describe-tables")["tables"]
    table = next(table for table in tables if table["name"] == "order_history")
    print(f"{table['data_bytes']:,} bytes in {table['data_file_count']} files, {table['delete_file_count']} of deletes")
