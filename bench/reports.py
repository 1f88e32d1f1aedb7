"""Times the workload's five reports through psql, and in DuckDB on clean local Parquet files with the same rows."""

import argparse
import os
import re
import statistics
import tempfile
import time
from pathlib import Path

import duckdb

from harness import Cluster, engines, workload
from harness.command import run_main
from harness.offload import count_offloads

TABLE_NAMES = ("orders", "order_lines", "products", "refunds")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-reports", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--orders", type=int, default=3_000_000, help="orders in the history")
    parser.add_argument("--runs", type=int, default=5, help="of each report on each engine")
    arguments = parser.parse_args()
    if min(arguments.orders, arguments.runs) < 1:
        parser.error("--orders and --runs must be positive")
    return arguments


def load_refunded_orders(cluster: Cluster, order_count: int) -> None:
    """Leaves position deletes in every file of `orders`."""
    workload.load_history(cluster, order_count)
    cluster.tier()
    cluster.query("""
        WITH refunded AS (
            UPDATE orders SET refunded_amount = refunded_amount + 0.01 WHERE order_id % 200 = 0 RETURNING order_id
        )
        INSERT INTO refunds (order_id, refunded_at, reason_code, amount) SELECT order_id, now(), 1, 0.01 FROM refunded
    """)
    cluster.tier()


def export_tables(cluster: Cluster, output_directory: Path) -> duckdb.DuckDBPyConnection:
    """Returns DuckDB with a view of a Parquet file for each table."""
    local = engines.create_duckdb(len(os.sched_getaffinity(0)))
    with cluster.connect_duckdb() as attached:
        for name in TABLE_NAMES:
            path = engines.quote_literal(str(output_directory / f"{name}.parquet"))
            attached.execute(f"COPY (FROM {name} ORDER BY 1, 2) TO {path}")
            local.execute(f"CREATE VIEW {name} AS FROM {path}")
    return local


def time_reports(cluster: Cluster, local: duckdb.DuckDBPyConnection, run_count: int) -> None:
    totals = {"psql": 0.0, "DuckDB": 0.0}
    for number, sql in enumerate(workload.REPORTS, 1):
        if cluster.query(sql) != engines.normalize_rows(local.execute(sql).fetchall()):
            raise AssertionError(f"PostgreSQL and DuckDB differ in report {number}")
        times_ms: dict[str, list[float]] = {engine: [] for engine in totals}
        old_count = count_offloads(cluster)
        for _ in range(run_count):
            output = cluster.run_psql(r"--command=\timing", f"--command={sql}")
            times_ms["psql"].append(float(re.findall(r"^Time: ([\d.]+) ms", output, re.MULTILINE)[-1]))
            start_time = time.perf_counter()
            local.sql(sql).to_arrow_table()
            times_ms["DuckDB"].append((time.perf_counter() - start_time) * 1000)
        print(f"Report {number}: {count_offloads(cluster) - old_count:.0f} of {run_count} offloaded", end="")
        for engine, values in times_ms.items():
            totals[engine] += statistics.median(values)
            print(f", {engine} {statistics.median(values):.0f} ms ({min(values):.0f}-{max(values):.0f})", end="")
        print(flush=True)
    print("Sum of medians: " + ", ".join(f"{engine} {total:.0f} ms" for engine, total in totals.items()))


def run_benchmark() -> None:
    arguments = parse_arguments()
    with (
        tempfile.TemporaryDirectory(prefix="waterline-reports-") as directory,
        Cluster.create(Path(directory), computes=1) as cluster,
    ):
        load_refunded_orders(cluster, arguments.orders)
        time_reports(cluster, export_tables(cluster, Path(directory)), arguments.runs)


if __name__ == "__main__":
    run_main(run_benchmark)
