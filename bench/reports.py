"""Times the workload's five reports through psql, and in DuckDB on clean local Parquet files with the same rows.

Then times them with less memory, beside many analysts, and after scattered refunds."""

import argparse
import os
import re
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psutil

from harness import Cluster, engines, workload
from harness.command import run_main
from harness.offload import count_offloads, fetch_offloaded

TABLE_NAMES = ("orders", "order_lines", "products", "refunds")
ANALYST_COUNT = 50
ANALYST_SECONDS = 20
REFUND_COUNT = 10_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-reports", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--orders", type=int, default=3_000_000, help="orders in the history")
    parser.add_argument("--copies", type=int, default=1, help="of that history, which load faster than new orders")
    parser.add_argument("--runs", type=int, default=5, help="of each report on each engine")
    arguments = parser.parse_args()
    if min(arguments.orders, arguments.copies, arguments.runs) < 1:
        parser.error("--orders, --copies and --runs must be positive")
    return arguments


def copy_history(cluster: Cluster, order_count: int, copy_count: int, output_directory: Path) -> None:
    """Reloads the history as `copy_count` consecutive copies over the same five years, each with its own customers."""

    def shift_time(name: str) -> str:
        offset = f"epoch_us({name}) - epoch_us(timestamptz '2022-01-01') + copy_index * 43824::bigint * 3600000000"
        return f"timestamptz '2022-01-01' + to_microseconds(({offset}) // {copy_count}) AS {name}"

    def shift_id(name: str, id_count: int = order_count) -> str:
        return f"{name} + copy_index * {id_count} AS {name}"

    replacements = {
        "orders": [
            shift_id("customer_id", max(1000, order_count // 10)),
            *map(shift_time, ["placed_at", "updated_at"]),
        ],
        "order_lines": [],
        "refunds": [shift_id("refund_id"), shift_time("refunded_at")],
    }
    local = export_tables(cluster, output_directory)
    next_id = order_count * copy_count + 1
    cluster.query(f"TRUNCATE {', '.join(replacements)}; ALTER TABLE refunds ALTER refund_id RESTART WITH {next_id}")
    for name, columns in replacements.items():
        paths = [output_directory / f"{name}-{index}.parquet" for index in range(copy_count)]
        for index, path in enumerate(paths):
            query = f"SELECT * REPLACE ({', '.join([shift_id('order_id'), *columns])}) FROM {name}"
            local.execute(
                f"COPY ({query.replace('copy_index', f'{index}::bigint')}) TO {engines.quote_literal(str(path))}"
            )
        cluster.run_command("load", "--jobs=16", name, *paths)
        for path in paths:
            path.unlink()


def refund_orders(cluster: Cluster, order_count: int, refund_count: int) -> None:
    """Leaves position deletes in every file of `orders`."""
    random_ids = f"SELECT random(1, {order_count}::bigint) FROM generate_series(1, {refund_count})"
    cluster.query(f"""
        WITH refunded AS (
            UPDATE orders SET refunded_amount = refunded_amount + 0.01
            WHERE order_id = ANY (ARRAY({random_ids})) RETURNING order_id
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
    print("Sum of medians: " + ", ".join(f"{engine} {total:.0f} ms" for engine, total in totals.items()), flush=True)


def configure_query_server(cluster: Cluster, memory_budget: str, has_aggregate_cache: bool) -> None:
    settings = (
        f'role = "query"\nmemory_budget = "{memory_budget}"\naggregate_cache = {str(has_aggregate_cache).lower()}'
    )
    text = re.sub(r'role = "query"(\nmemory_budget.*\naggregate_cache.*)?', settings, cluster.config_path.read_text())
    cluster.replace_config(text)
    cluster.restart_node("query-0")
    with cluster.connect_postgres() as connection:
        fetch_offloaded(cluster, connection, workload.REPORTS[3])


def time_statement(cluster: Cluster, sql: str) -> float:
    """Returns milliseconds, without the login."""
    with cluster.connect_postgres() as connection:
        start_time = time.perf_counter()
        connection.execute(sql)
        return (time.perf_counter() - start_time) * 1000


def time_large_joins(cluster: Cluster, run_count: int) -> None:
    sql, old_count = workload.REPORTS[2], count_offloads(cluster)
    times_ms = [time_statement(cluster, sql) for _ in range(run_count)]
    print(f"Report 3 with 2 GiB: {statistics.median(times_ms):.0f} ms ({min(times_ms):.0f}-{max(times_ms):.0f})")
    with ThreadPoolExecutor(ANALYST_COUNT) as executor:
        longest_ms = max(executor.map(lambda _: time_statement(cluster, sql), range(ANALYST_COUNT)))
    offload_count = count_offloads(cluster) - old_count - run_count
    print(f"{ANALYST_COUNT} at once: {offload_count:.0f} offloaded, the last after {longest_ms:.0f} ms", flush=True)


def time_analysts(cluster: Cluster) -> None:
    times_ms: list[list[float]] = [[] for _ in workload.REPORTS]
    deadline = time.monotonic() + ANALYST_SECONDS

    def run_analyst(report_index: int) -> None:
        while time.monotonic() < deadline:
            report_index = (report_index + 1) % len(times_ms)
            times_ms[report_index].append(time_statement(cluster, workload.REPORTS[report_index]))

    with ThreadPoolExecutor(ANALYST_COUNT) as executor:
        list(executor.map(run_analyst, range(ANALYST_COUNT)))
    medians = ", ".join(f"{statistics.median(values):.0f}" for values in times_ms)
    print(f"{ANALYST_COUNT} analysts: {sum(map(len, times_ms))} reports, medians {medians} ms", flush=True)


def measure_first_report(cluster: Cluster, label: str) -> None:
    process = psutil.Process(cluster.get_node_status("query-0")["pid"])

    def get_totals() -> tuple[float, float]:
        return sum(process.cpu_times()[:2]), cluster.get_metrics("query-0").get("waterline_column_get_seconds_count", 0)

    old_totals = get_totals()
    cluster.query(workload.REPORTS[0])
    cpu_seconds, get_count = (new - old for new, old in zip(get_totals(), old_totals, strict=True))
    print(f"Report 1 {label}: {cpu_seconds:.2f} s of CPU, {get_count:.0f} GETs", flush=True)


def run_benchmark() -> None:
    arguments = parse_arguments()
    with (
        tempfile.TemporaryDirectory(prefix="waterline-reports-") as directory,
        Cluster.create(Path(directory), computes=1) as cluster,
    ):
        workload.load_history(cluster, arguments.orders)
        cluster.tier()
        if arguments.copies > 1:
            copy_history(cluster, arguments.orders, arguments.copies, Path(directory))
        order_count = arguments.orders * arguments.copies
        refund_orders(cluster, order_count, order_count // 200)
        configure_query_server(cluster, "16GiB", has_aggregate_cache=False)
        time_reports(cluster, export_tables(cluster, Path(directory)), arguments.runs)
        configure_query_server(cluster, "2GiB", has_aggregate_cache=False)
        time_large_joins(cluster, arguments.runs)
        configure_query_server(cluster, "2GiB", has_aggregate_cache=True)
        cluster.tier(evict=True)
        measure_first_report(cluster, "with empty caches")
        measure_first_report(cluster, "repeated")
        refund_orders(cluster, order_count, REFUND_COUNT)
        measure_first_report(cluster, f"after {REFUND_COUNT} refunds")
        time_analysts(cluster)


if __name__ == "__main__":
    run_main(run_benchmark)
