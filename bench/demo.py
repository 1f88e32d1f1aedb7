"""Starts a temporary cluster, runs the order workload on a cold history, and prints a checked revenue report."""

import argparse
import os
import tempfile
from pathlib import Path

from bench.histories import History
from bench.measurement import measure_cluster
from harness import ENGINES, Cluster, workload
from harness.command import run_main
from harness.workload import LoadOptions

OBJECT_STORE_LATENCY_MS = 30
PRINTED_ROW_COUNT = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask demo", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--orders", type=int, default=200_000, help="orders in the history")
    parser.add_argument("--duration", type=int, default=20, help="seconds of load")
    parser.add_argument("--clients", type=int, default=min(64, 8 * len(os.sched_getaffinity(0))), help="connections")
    return parser.parse_args()


def print_step(text: str) -> None:
    print(f"\n== {text}", flush=True)


def print_checked_report(cluster: Cluster) -> None:
    cluster.tier()
    for engine in ENGINES:
        workload.check_invariants(cluster, engine)
    monthly_revenue = workload.compare_reports(cluster)[0]
    print(f"  {'month':<9}{'currency':<9}{'orders':>10}{'gross revenue':>18}{'net revenue':>18}")
    for month, currency, order_count, gross_revenue, net_revenue in monthly_revenue[-PRINTED_ROW_COUNT:]:
        print(f"  {month:%Y-%m}  {currency:<9}{order_count:10,}{gross_revenue:18,}{net_revenue:18,}")
    print(f"  (the last {PRINTED_ROW_COUNT} of {len(monthly_revenue)} rows)")
    print(
        f"  All {len(workload.REPORTS)} reports are identical, and all {len(workload.INVARIANTS)} invariants hold,"
        " in PostgreSQL, the query server and DuckDB."
    )


def run_demo() -> None:
    arguments = parse_arguments()
    print_step(f"Starting a cluster, with {OBJECT_STORE_LATENCY_MS} ms of object-store latency")
    with (
        tempfile.TemporaryDirectory(prefix="waterline-demo-") as directory,
        Cluster.create(Path(directory), object_store_latency_ms=OBJECT_STORE_LATENCY_MS) as cluster,
    ):
        print("  " + ", ".join(cluster.get_node_names()))
        print_step(f"Loading {arguments.orders:,} orders with psql")
        workload.load_history(cluster, arguments.orders)
        print_step("Moving the history to the cold tier")
        cluster.tier(evict=True)
        sizes = [path.stat().st_size for path in cluster.list_objects("*.parquet")]
        print(f"  {len(sizes)} Parquet files, {sum(sizes) / 1e6:.1f} MB")
        print_step(f"Running the standard mix with {arguments.clients} pgbench clients, beside two analysts")
        options = LoadOptions(arguments.orders, arguments.duration, client_count=arguments.clients)
        measurement = measure_cluster(History(cluster), options, analyst_count=2)
        print(measurement.format_details())
        print_step("Checking the revenue reports")
        print_checked_report(cluster)
    print(f"\n{measurement.compute_rate():.0f} transactions/s, p99 {measurement.compute_p99_ms():.2f} ms")


run_main(run_demo)
