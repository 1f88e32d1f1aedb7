"""One run of `bench/client`, which drives the storage layer without PostgreSQL."""

import argparse

from bench.measurement import add_client_usage, format_usage, get_cluster_usage, subtract_usage
from harness import Cluster, workload
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY

CLIENTS_PER_THREAD = 128


def parse_fields(line: str) -> dict[str, str]:
    return dict(field.split("=") for field in line.split())


def run_rust_client(arguments: argparse.Namespace, cluster: Cluster) -> str:
    """Prints the details, checks that exactly the acknowledged rows were added, and returns the rate and the p99."""
    cluster.tier(evict=arguments.history == "cold")
    thread_count = arguments.threads or max(1, arguments.clients // CLIENTS_PER_THREAD)
    old_counts, old_usage = workload.count_rows(cluster), add_client_usage(get_cluster_usage(cluster))
    *details, acknowledged_line, result_line = run_process(
        WATERLINE_BINARY.with_name("waterline-client-bench"),
        *(f"--config={cluster.config_path}", f"--orders={arguments.orders}", f"--mix={arguments.mix}"),
        *(f"--threads={thread_count}", f"--concurrency={arguments.clients // thread_count}"),
        *(f"--seconds={arguments.duration}", f"--warmup-seconds={arguments.warmup}"),
        *([f"--rate={arguments.rate}"] if arguments.rate else []),
    ).splitlines()
    usage = subtract_usage(add_client_usage(get_cluster_usage(cluster)), old_usage)
    acknowledged_counts = {name: int(count) for name, count in parse_fields(acknowledged_line).items()}
    print(*details, format_usage(usage, sum(acknowledged_counts.values())), sep="\n", flush=True)
    cluster.tier()
    workload.check_row_growth(cluster, old_counts, acknowledged_counts)
    return "{tps} transactions/s, p99 {p99_ms} ms".format(**parse_fields(result_line))
