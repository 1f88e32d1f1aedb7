"""Compares Parquet layouts of the orders table on point reads, scans and request counts."""

from bench.cold_tier.common import connect_to_bucket, count_get_requests, format_samples, measure_seconds, run_tool
from harness import Cluster, workload
from harness.engines import quote_literal

# Rows per row group, rows per page, and `page_copy_percent`, which turns row blocks on. The first is the default.
LAYOUTS = [(1 << 20, 4096, 99), (1 << 20, 4096, 0), (1 << 17, 4096, 0), (1 << 13, 8192, 0)]
# The columns of the first report.
SCAN_COLUMNS = "2,5,8,9,10"
COLUMNS = [
    "B/row",
    "read GETs",
    "read KiB",
    "read p50 ms",
    "read p99 ms",
    "scan s",
    "scan GETs",
    "DuckDB s",
    "DuckDB GETs",
]


def measure_layout(cluster: Cluster, row_group_rows: int, page_rows: int, copy_percent: int) -> list[float]:
    layout = (f"--row-group-rows={row_group_rows}", f"--page-rows={page_rows}", f"--page-copy-percent={copy_percent}")
    report = run_tool(cluster, "measure-layout", *layout, f"--scan-columns={SCAN_COLUMNS}")
    with connect_to_bucket(cluster, report["uri"]) as connection:
        query = workload.REPORTS[0].replace("FROM orders", f"FROM read_parquet({quote_literal(report['uri'])})")
        old_request_count = count_get_requests(cluster)
        duckdb_seconds, _ = measure_seconds(lambda: connection.execute(query).fetchall())
    duckdb_request_count = count_get_requests(cluster) - old_request_count
    point_read, scan = report["point_read"], report["scan"]
    return [
        report["bytes_per_row"],
        *(point_read["request_count"], point_read["fetched_bytes"] / 1024, point_read["p50_ms"], point_read["p99_ms"]),
        *(scan["seconds"], scan["request_count"], duckdb_seconds, duckdb_request_count),
    ]


def compare_layouts(cluster: Cluster, run_count: int) -> None:
    runs = [[measure_layout(cluster, *layout) for layout in LAYOUTS] for _ in range(run_count)]
    for index, (row_group_rows, page_rows, copy_percent) in enumerate(LAYOUTS):
        print(f"{row_group_rows} rows per row group, {page_rows} per page, {copy_percent=}")
        for column, name in enumerate(COLUMNS):
            print(f"  {name:<12}{format_samples([run[index][column] for run in runs])}")
