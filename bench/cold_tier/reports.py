"""Times the reports on the live tables against the same engines on clean Parquet files in the same object store."""

from collections.abc import Callable
from typing import Any

import datafusion
import datafusion.object_store

from bench.cold_tier.common import (
    THREAD_COUNT,
    add_bucket_secret,
    connect_to_bucket,
    format_samples,
    measure_seconds,
)
from harness import Cluster, engines, workload
from harness.engines import Row, quote_literal

PRIMARY_KEYS = {
    "products": "product_id",
    "orders": "order_id",
    "order_lines": "order_id, line_number",
    "refunds": "refund_id",
}
# Runs one report with empty data caches. Returns its duration, without the time to connect, and its rows.
Runner = Callable[[Cluster, str], tuple[float, list[Row]]]


def get_clean_uri(cluster: Cluster, table: str = "") -> str:
    return f"s3://{cluster.get_config()['object_store']['bucket']}/clean/{table and table + '.parquet'}"


def write_clean_files(cluster: Cluster) -> None:
    """Writes each table as one sorted file with no deletes, in the layout that scans fastest."""
    with cluster.connect_duckdb() as connection:
        connection.execute(f"SET threads = {THREAD_COUNT}")
        add_bucket_secret(connection, cluster, get_clean_uri(cluster))
        for table, key in PRIMARY_KEYS.items():
            connection.execute(
                f"COPY (FROM {table} ORDER BY {key}) TO {quote_literal(get_clean_uri(cluster, table))} "
                "(COMPRESSION zstd, ROW_GROUP_SIZE 1048576)"
            )


def run_duckdb_live(cluster: Cluster, report: str) -> tuple[float, list[Row]]:
    with cluster.connect_duckdb() as connection:
        connection.execute(f"SET threads = {THREAD_COUNT}")
        return measure_seconds(lambda: connection.execute(report).fetchall())


def run_duckdb_clean(cluster: Cluster, report: str) -> tuple[float, list[Row]]:
    for table in PRIMARY_KEYS:
        for keyword in ("FROM", "JOIN"):
            source = f"read_parquet({quote_literal(get_clean_uri(cluster, table))})"
            report = report.replace(f"{keyword} {table}", f"{keyword} {source}")
    with connect_to_bucket(cluster, get_clean_uri(cluster)) as connection:
        return measure_seconds(lambda: connection.execute(report).fetchall())


def run_query_server(cluster: Cluster, report: str) -> tuple[float, list[Row]]:
    with cluster.connect_query_server() as connection, connection.cursor() as cursor:

        def fetch_rows() -> Any:
            cursor.execute(report)
            return cursor.fetchall()

        return measure_seconds(fetch_rows)


def run_datafusion_clean(cluster: Cluster, report: str) -> tuple[float, list[Row]]:
    """Like the query server, it uses every core and has the files' metadata cached."""
    config = cluster.get_config()["object_store"]
    store = datafusion.object_store.AmazonS3(
        bucket_name=config["bucket"],
        region=config["region"],
        access_key_id=config["read_write"]["access_key_id"],
        secret_access_key=config["read_write"]["secret_access_key"],
        endpoint=config["endpoint"],
        allow_http=True,
    )
    context = datafusion.SessionContext(datafusion.SessionConfig({"datafusion.execution.time_zone": "UTC"}))
    context.register_object_store("s3://", store, config["bucket"])
    for table in PRIMARY_KEYS:
        context.register_parquet(table, get_clean_uri(cluster, table))
    seconds, result = measure_seconds(lambda: context.sql(report).to_arrow_table())
    return seconds, [tuple(row.values()) for row in result.to_pylist()]


def compare_runners(cluster: Cluster, live: Runner, clean: Runner, run_count: int) -> None:
    """Alternates the two runners, and checks that they agree."""

    def run_pair(report: str) -> tuple[float, float]:
        (live_seconds, live_rows), (clean_seconds, clean_rows) = live(cluster, report), clean(cluster, report)
        if engines.normalize_rows(live_rows) != engines.normalize_rows(clean_rows):
            raise AssertionError(f"{live.__name__} and {clean.__name__} differ for:\n{report}")
        return live_seconds, clean_seconds

    total_seconds = [[0.0, 0.0] for _ in range(run_count)]
    for number, report in enumerate(workload.REPORTS, 1):
        runs = [run_pair(report) for _ in range(run_count)]
        for totals, run in zip(total_seconds, runs, strict=True):
            totals[:] = [total + seconds for total, seconds in zip(totals, run, strict=True)]
        print(f"  report {number}: {format_comparison(runs)}", flush=True)
    print(f"  all five: {format_comparison([(live_total, clean_total) for live_total, clean_total in total_seconds])}")


def format_comparison(runs: list[tuple[float, float]]) -> str:
    live, clean = (format_samples(samples) for samples in zip(*runs, strict=True))
    return f"live {live} s, clean {clean} s, ratio {format_samples([first / second for first, second in runs])}"


def compare_reports(cluster: Cluster, run_count: int) -> None:
    cluster.tier()
    write_clean_files(cluster)
    print("DuckDB")
    compare_runners(cluster, run_duckdb_live, run_duckdb_clean, run_count)
    print("Query server, against DataFusion's own Parquet reader")
    for report in workload.REPORTS:
        # Loads the files' indexes, as registering a file with DataFusion loads its footer.
        run_query_server(cluster, report)
    compare_runners(cluster, run_query_server, run_datafusion_clean, run_count)
