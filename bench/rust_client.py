"""One run of `bench/client`, which drives the storage layer without PostgreSQL."""

import argparse
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from bench.histories import History
from bench.measurement import add_client_usage, format_usage, get_cluster_usage, subtract_usage
from bench.options import build_load_options
from harness import Cluster, workload
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY

CLIENTS_PER_THREAD = 128


def parse_fields(line: str) -> dict[str, str]:
    return dict(field.split("=") for field in line.split())


@contextmanager
def inject_fault(arguments: argparse.Namespace, cluster: Cluster) -> Iterator[None]:
    """Kills or pauses a node for the second third of the run."""

    def interrupt_node(target: str) -> None:
        time.sleep(arguments.warmup + arguments.duration / 3)
        node_name = target
        if target in ("log-leader", "log-follower"):
            leader = cluster.get_leader()
            names = cluster.get_node_names("log")
            node_name = next(name for name in names if (name == leader) == (target == "log-leader"))
        cluster.kill_node(node_name) if arguments.kill else cluster.pause_node(node_name)
        time.sleep(arguments.duration / 3)
        cluster.restart_node(node_name) if arguments.kill else cluster.resume_node(node_name)

    with ThreadPoolExecutor() as executor:
        results = executor.map(interrupt_node, filter(None, [arguments.kill or arguments.pause]))
        yield
        list(results)


def count_owner_changes(cluster: Cluster) -> float:
    return sum(
        cluster.get_metrics(name).get("waterline_log_owner_changes_total", 0) for name in cluster.get_node_names("log")
    )


def drain_backlog(cluster: Cluster, transaction_count: int) -> str:
    start_time = time.monotonic()
    cluster.resume_node(*cluster.get_node_names("transcoder"))
    cluster.tier()
    seconds = time.monotonic() - start_time
    return f"  folded {transaction_count:,} transactions in {seconds:.1f} s: {transaction_count / seconds:.0f}/s"


def run_rust_client(arguments: argparse.Namespace, history: History) -> str:
    """Prints the details, checks that exactly the acknowledged rows were added, and returns the rate and the p99."""
    cluster, options = history.cluster, build_load_options(arguments, history)
    cluster.tier(evict=arguments.history == "cold")
    thread_count = arguments.threads or max(1, arguments.clients // CLIENTS_PER_THREAD)
    old_counts, old_usage = history.count_rows(), add_client_usage(get_cluster_usage(cluster))
    old_change_count = count_owner_changes(cluster)
    if arguments.backlog:
        cluster.pause_node(*cluster.get_node_names("transcoder"))
    with inject_fault(arguments, cluster):
        *details, acknowledged_line, result_line = run_process(
            WATERLINE_BINARY.with_name("waterline-client-bench"),
            *(f"--config={cluster.config_path}", f"--orders={options.order_count}", f"--mix={arguments.mix}"),
            f"--customers={options.get_customer_count()}",
            *(f"--threads={thread_count}", f"--concurrency={arguments.clients // thread_count}"),
            *(f"--seconds={arguments.duration}", f"--warmup-seconds={arguments.warmup}"),
            *(["--no-increments"] if arguments.overload else []),
            *([f"--rate={arguments.rate}"] if arguments.rate else []),
        ).splitlines()
    acknowledged_counts = {name: int(count) for name, count in parse_fields(acknowledged_line).items()}
    transaction_count = sum(acknowledged_counts.values())
    if arguments.backlog:
        details.append(drain_backlog(cluster, transaction_count))
    cluster.tier()
    # A restart resets a node's counters.
    if not arguments.kill:
        usage = subtract_usage(add_client_usage(get_cluster_usage(cluster)), old_usage)
        details.append(f"moved_shards={count_owner_changes(cluster) - old_change_count:.0f}")
        details.append(format_usage(usage, transaction_count))
    print(*details, sep="\n", flush=True)
    workload.compare_row_counts(old_counts, history.count_rows(), acknowledged_counts)
    return "{tps} transactions/s, p99 {p99_ms} ms".format(**parse_fields(result_line))
