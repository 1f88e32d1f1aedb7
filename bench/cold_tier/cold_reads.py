"""The requests, bytes and rounds of cold reads through PostgreSQL, and the rate of a customer's page of orders."""

import math
import random
import statistics
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import psycopg

from bench.cold_tier.common import format_samples, measure_seconds
from harness import Cluster
from harness.engines import Row
from harness.large_history import PERMUTATION_FACTOR, LargeHistory

PAGE_ORDER_COUNT = 10
ORDER = "SELECT line_count FROM orders WHERE order_id = get_order_id(%s)"
LINES = "SELECT quantity FROM order_lines WHERE order_id = get_order_id(%s)"
PAGE = f"""
SELECT line_count = count(*) AND subtotal_amount = sum(quantity * unit_price)
FROM (SELECT * FROM orders WHERE customer_id = get_customer_id(%s)
      ORDER BY placed_at DESC LIMIT {PAGE_ORDER_COUNT}) AS newest
JOIN order_lines USING (order_id)
GROUP BY order_id, line_count, subtotal_amount
"""
SAMPLE_COUNT = 100
# So long that the time of a read, divided by it, counts its rounds of requests.
ROUND_LATENCY_MS = 300
Read = Callable[[psycopg.Connection[Row], int], None]


def read_order(connection: psycopg.Connection[Row], number: int) -> None:
    if len(connection.execute(ORDER, [number]).fetchall()) != 1:
        raise AssertionError(f"order {number} is missing")


def read_lines(connection: psycopg.Connection[Row], number: int) -> None:
    if not connection.execute(LINES, [number]).fetchall():
        raise AssertionError(f"order {number} has no lines")


def read_page(connection: psycopg.Connection[Row], number: int) -> None:
    if (rows := connection.execute(PAGE, [number]).fetchall()) != [(True,)] * PAGE_ORDER_COUNT:
        raise AssertionError(f"the orders of customer {number} match their lines as {rows}")


def shuffle_customers(history: LargeHistory) -> Iterator[int]:
    """Yields each customer with 11 to 14 orders in the history once. The workload's distribution gives their ranks."""
    scale = history.order_count / math.log(1 + history.customer_count / 100)
    ranks = list(range(math.ceil(scale / 14), min(history.customer_count, int(scale / 11) - 101)))
    random.shuffle(ranks)
    return (1 + rank * PERMUTATION_FACTOR % history.customer_count for rank in ranks)


def count_fetches(cluster: Cluster) -> list[float]:
    """Returns the GETs and KiB of column files that reads have fetched."""
    metrics = [cluster.get_metrics(name) for name in cluster.get_node_names("compute", "pageserver")]
    units = {"waterline_column_get_seconds_count": 1, "waterline_column_read_bytes_total": 1024}
    return [sum(samples.get(name, 0) for samples in metrics) / unit for name, unit in units.items()]


def run_reads(cluster: Cluster, read: Read, numbers: Iterator[int], count: int, session_count: int) -> list[float]:
    """Returns the seconds of each read, and prints the rate and the requests."""
    pending_numbers = iter(list(islice(numbers, count)))
    compute_count = len(cluster.get_node_names("compute"))

    def run_session(index: int) -> list[float]:
        with cluster.connect_postgres(index % compute_count) as connection:
            return [measure_seconds(lambda: read(connection, number))[0] for number in pending_numbers]  # noqa: B023

    old_fetches = count_fetches(cluster)
    with ThreadPoolExecutor(session_count) as executor:
        seconds, parts = measure_seconds(lambda: list(executor.map(run_session, range(session_count))))
    latencies = [latency for part in parts for latency in part]
    if len(latencies) < count:
        raise ValueError(f"the history has too few rows for {count} further cold reads")
    get_count, kib = ((new - old) / count for old, new in zip(old_fetches, count_fetches(cluster), strict=True))
    percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
    print(
        f"  {count} reads by {session_count} sessions: {count / seconds:.0f}/s, p50 {percentiles[49] * 1000:.0f} ms, "
        f"p99 {percentiles[98] * 1000:.0f} ms; {get_count:.1f} GETs and {kib:.0f} KiB each",
        flush=True,
    )
    return latencies


def measure_cold_reads(cluster: Cluster, history: LargeHistory, read_count: int, session_count: int) -> None:
    """The history must be cold. The first reads of each kind, which are concurrent, also fetch the files' indexes."""
    orders = iter(lambda: random.randint(1, history.order_count // 2), None)
    for read, numbers in ((read_order, orders), (read_lines, orders), (read_page, shuffle_customers(history))):
        print(read.__name__)
        for _ in range(2):
            run_reads(cluster, read, numbers, read_count, session_count)
        cluster.set_object_store_faults({"latency": {"base_ms": ROUND_LATENCY_MS}})
        try:
            latencies = run_reads(cluster, read, numbers, SAMPLE_COUNT, session_count=8)
        finally:
            cluster.set_object_store_faults({})
        print(f"  rounds: {format_samples([latency * 1000 // ROUND_LATENCY_MS for latency in latencies], 0)}")
