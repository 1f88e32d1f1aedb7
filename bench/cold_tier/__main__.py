"""Measures the cold tier of a local cluster, and writes to its bucket.

`long-history` needs `load-long-history` first, `many-tables` an empty cluster, and `cold-rows` a new directory. The
others need the history that `cargo xtask bench --dir` loads.
"""

import argparse
from pathlib import Path

from bench.cold_tier.cold_rows import measure_cold_rows
from bench.cold_tier.common import run_tool
from bench.cold_tier.large_manifest import measure_large_manifest
from bench.cold_tier.layouts import compare_layouts
from bench.cold_tier.long_history import load_history, measure_history
from bench.cold_tier.many_tables import measure_many_tables
from bench.cold_tier.refunds import refund_history
from bench.cold_tier.reports import compare_reports
from bench.cold_tier.written_bytes import compare_written_bytes
from harness import Cluster
from harness.command import run_main
from harness.workload import LoadOptions

MEASUREMENTS = [
    "refund",
    "storage",
    "reports",
    "layouts",
    "written-bytes",
    "large-manifest",
    "load-long-history",
    "long-history",
    "many-tables",
    "cold-rows",
]


def print_storage(cluster: Cluster) -> None:
    """Prints the size of the files that the newest manifest names, which is what remains after retention."""
    cluster.run_command("tier", "--compact")
    tables = [table for table in run_tool(cluster, "describe-tables")["tables"] if table["live_row_count"] > 0]
    order_count = next(table["live_row_count"] for table in tables if table["name"] == "orders")
    print(f"{'table':<32}{'live rows':>14}{'deleted':>9}{'data files':>12}{'delete files':>14}{'B/order':>9}")
    for table in tables:
        deleted_share = 1 - table["live_row_count"] / table["stored_row_count"]
        print(
            f"{table['name'][:31]:<32}{table['live_row_count']:14,}{deleted_share:9.1%}{table['data_file_count']:12}"
            f"{table['delete_file_count']:14}{(table['data_bytes'] + table['delete_bytes']) / order_count:9.2f}"
        )
    total_bytes = sum(table["data_bytes"] + table["delete_bytes"] for table in tables)
    print(f"{total_bytes:,} bytes for {order_count:,} orders: {total_bytes / order_count:.1f} bytes per order")


def run_measurement() -> None:
    parser = argparse.ArgumentParser("cargo xtask bench-cold-tier", description=__doc__)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    parser.add_argument("--dir", type=Path, required=True, help="the directory of a running local cluster")
    parser.add_argument("--orders", type=int, default=1_000_000, help="orders in the history")
    parser.add_argument("--max-load-seconds", type=int, default=86_400, help="ends load-long-history early")
    parser.add_argument("--runs", type=int, default=3, help="figures are the median and range of this many runs")
    parser.add_argument("--percent", type=float, default=1, help="the share of the orders that refund changes")
    parser.add_argument("--rate", type=int, help="transactions per second for written-bytes; closed-loop if absent")
    parser.add_argument("--duration", type=int, default=30, help="seconds per run of written-bytes and many-tables")
    parser.add_argument("--tables", type=int, default=2000, help="tables for many-tables, which updates 500 rows/s")
    parser.add_argument("--aged", action="store_true", help="cold-rows uses the aged computed history")
    arguments = parser.parse_args()
    cluster = Cluster(arguments.dir)
    match arguments.measurement:
        case "refund":
            refund_history(cluster, arguments.orders, arguments.percent)
        case "storage":
            print_storage(cluster)
        case "reports":
            compare_reports(cluster, arguments.runs)
        case "layouts":
            compare_layouts(cluster, arguments.runs)
        case "written-bytes":
            options = LoadOptions(arguments.orders, arguments.duration, client_count=128, rate=arguments.rate)
            compare_written_bytes(cluster, options, arguments.runs)
        case "large-manifest":
            measure_large_manifest(cluster, arguments.orders, arguments.runs)
        case "load-long-history":
            load_history(cluster, arguments.orders, arguments.max_load_seconds)
        case "long-history":
            measure_history(cluster)
        case "many-tables":
            measure_many_tables(cluster, arguments.tables, arguments.rate or 500, arguments.duration)
        case "cold-rows":
            measure_cold_rows(
                arguments.dir, arguments.orders, arguments.aged, arguments.rate or 2000, arguments.duration
            )


run_main(run_measurement)
