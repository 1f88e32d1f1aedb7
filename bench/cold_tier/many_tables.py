"""Spreads a low rate of updates over many tables, and reports the files, requests and lag that tiering then has."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster

ROWS_PER_TABLE = 1000
SESSION_COUNT = 8
REPORT_COUNT = 6


def create_tables(cluster: Cluster, table_count: int) -> None:
    statements = [
        f"CREATE TABLE tenant_{index} (id int PRIMARY KEY, counter bigint);"
        f"INSERT INTO tenant_{index} SELECT generate_series(1, {ROWS_PER_TABLE}), 0;"
        for index in range(table_count)
    ]
    for start in range(0, table_count, 100):
        cluster.query("".join(statements[start : start + 100]))
    cluster.tier()


def update_tables(cluster: Cluster, table_count: int, rate: float, duration_seconds: int) -> int:
    """Returns the number of updates of the first table."""
    indexes = random.choices(range(table_count), k=round(rate * duration_seconds))
    start_time = time.monotonic()
    with cluster.connect_postgres() as connection:
        for number, index in enumerate(indexes):
            time.sleep(max(0, start_time + number / rate - time.monotonic()))
            row_id = random.randint(1, ROWS_PER_TABLE)
            connection.execute(f"UPDATE tenant_{index} SET counter = counter + 1 WHERE id = {row_id}".encode())
    return indexes.count(0)


def measure_many_tables(cluster: Cluster, table_count: int, rate: int, duration_seconds: int) -> None:
    create_tables(cluster, table_count)
    interval_seconds = duration_seconds / REPORT_COUNT
    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        arguments = (cluster, table_count, rate / SESSION_COUNT, duration_seconds)
        sessions = [executor.submit(update_tables, *arguments) for _ in range(SESSION_COUNT)]
        while not all(session.done() for session in sessions):
            before = cluster.get_object_store_statistics()
            time.sleep(interval_seconds)
            after = cluster.get_object_store_statistics()
            counts = {name: after[name]["request_count"] - before[name]["request_count"] for name in ("PUT", "GET")}
            rates = (f"{count / interval_seconds:.0f} {name}/s" for name, count in counts.items())
            metrics = cluster.get_metrics("metadata-0")
            lag_seconds = metrics["waterline_analytics_lag_seconds"]
            print(f"{metrics['waterline_manifest_files']:.0f} files, lag {lag_seconds:.1f} s,", *rates, flush=True)
    cluster.tier()
    expected_sum = sum(session.result() for session in sessions)
    if (rows := cluster.query("SELECT sum(counter) FROM tenant_0", "duckdb")) != [(expected_sum,)]:
        raise AssertionError(f"tenant_0 has the sum {rows}, expected {expected_sum}")
