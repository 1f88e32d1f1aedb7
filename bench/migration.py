"""Moves the reference workload from stock PostgreSQL, and times the copy, two kinds of backlog and the cutover."""

import argparse
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.bulk_load import measure_cpu_ms
from harness import Cluster
from harness.command import run_main
from harness.migration import Migration, create_migration
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres
from harness.workload import LoadOptions


@contextmanager
def print_duration(description: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{description}: {time.monotonic() - start_time:.2f} s", flush=True)


def copy_across_kills(migration: Migration, options: LoadOptions) -> None:
    cluster = migration.cluster
    with migration.run_workload(options) as workload:
        with print_duration("report and copy"):
            migration.start_migration("--parallel-apply")
        migration.kill_worker()
        migration.run_command("start")
        for node_name in ("compute-0", str(cluster.get_leader()), "pageserver-0"):
            cluster.kill_node(node_name)
            cluster.restart_node(node_name)
        lags = []
        while workload.is_running():
            lags.append(migration.get_status().get("lag_seconds"))
            time.sleep(2)
        rate = workload.wait_for_transactions().num_rows / options.duration_seconds
    print(f"source: {rate:.0f} transactions/s; lag_seconds after the kills: {lags}", flush=True)


def measure_backlog(migration: Migration, options: LoadOptions, is_in_slot: bool) -> None:
    """A backlog in the slot must also be decoded by the source. That of a copy is in the spool."""
    migration.wait_until_received()
    wait_until(lambda: migration.get_status().get("backlog_bytes") == 0, "an empty backlog")
    start_count = migration.get_status()["applied_transactions"]
    with migration.pause_applier():
        if is_in_slot:
            migration.kill_worker()
        with migration.run_workload(options) as workload:
            transaction_count = workload.wait_for_transactions().num_rows
        if not is_in_slot:
            migration.wait_until_received()
        start_cpu_ms, start_time = measure_cpu_ms(migration.cluster), time.monotonic()
    migration.run_command("start")
    wait_until(lambda: migration.get_status()["applied_transactions"] >= start_count + transaction_count, "the backlog")
    seconds, cpu_ms = time.monotonic() - start_time, measure_cpu_ms(migration.cluster) - start_cpu_ms
    location, rate = "slot" if is_in_slot else "spool", transaction_count / seconds
    print(f"backlog of {transaction_count} in the {location}: {rate:.0f} transactions/s")
    print("  CPU µs each:", {role: round(1000 * ms / transaction_count) for role, ms in cpu_ms.most_common()})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--orders", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=10_000, help="transactions a second during the copy and the kills")
    parser.add_argument("--duration", type=int, default=45, help="seconds at that rate")
    parser.add_argument("--backlog-duration", type=int, default=12, help="seconds at full speed for each backlog")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="waterline-") as directory,
        run_stock_postgres("wal_level=logical", "shared_buffers=2GB") as server_url,
        Cluster.create(Path(directory), computes=2) as cluster,
        create_migration(cluster, server_url, "shop", Path(directory)) as migration,
    ):
        migration.load_workload(arguments.orders)
        copy_across_kills(migration, LoadOptions(arguments.orders, arguments.duration, rate=arguments.rate))
        for is_in_slot in (False, True):
            measure_backlog(migration, LoadOptions(arguments.orders, arguments.backlog_duration), is_in_slot)
        with print_duration("verify, with equal checksums"):
            migration.run_command("verify")
        with migration.run_workload(LoadOptions(arguments.orders, 3, rate=arguments.rate)) as workload:
            workload.wait_for_errors()
            with print_duration("cutover"):
                migration.run_command("cutover")


if __name__ == "__main__":
    run_main(main)
