"""Measures the workload's reports on a computed history: first runs, and repetitions after refunds and under load."""

import argparse
import itertools
import random
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy
import psutil

from bench.computed import setup
from bench.computed.generator import Parameters
from harness import Cluster, workload
from harness.command import run_main
from harness.engines import Row
from harness.offload import count_offloads

ROLES = ("query", "pageserver")
REFUND_CLIENT_COUNT = 32
REPORTS = {str(number): sql for number, sql in enumerate(workload.REPORTS, 1)}
REPORTS["now"] = REPORTS["1"].replace("WHERE", "WHERE placed_at >= now() - interval '3 years' AND")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-repeated-reports",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("--orders", type=int, default=20_000_000, help="orders in the history")
    parser.add_argument("--aged", action="store_true", help="as for `cargo xtask bench`")
    parser.add_argument("--reports", nargs="+", choices=REPORTS, default=list("12345"), help="`now` is 1 with now()")
    parser.add_argument("--refunds", type=int, default=5000, help="of uniformly chosen orders, before each repetition")
    parser.add_argument("--runs", type=int, default=3, help="repetitions after refunds")
    parser.add_argument(
        "--analysts", type=int, default=0, help="clients that then repeat the reports through PostgreSQL"
    )
    parser.add_argument("--duration", type=int, default=30, help="seconds in which the analysts start reports")
    parser.add_argument("--rate", type=int, default=200, help="transactions a second beside the analysts, or 0")
    parser.add_argument(
        "--no-check", action="store_true", help="do not drop the caches and compare with new first runs"
    )
    parser.add_argument("--config", type=Path, help="a cluster with the workload's history; CPU time is then not shown")
    parser.add_argument(
        "--set", action="append", default=["query.memory_budget=8GiB"], help="for the temporary cluster"
    )
    return parser.parse_args()


@contextmanager
def print_usage(cluster: Cluster, label: str) -> Iterator[None]:
    """Prints the duration of the block, and on a local cluster the CPU time of `ROLES`."""
    nodes = [node for node in cluster.get_status()["nodes"] if node["role"] in ROLES and cluster.is_local]

    def read_cpu_seconds(role: str) -> float:
        return sum(sum(psutil.Process(node["pid"]).cpu_times()[:2]) for node in nodes if node["role"] == role)

    old_seconds, start_time = {role: read_cpu_seconds(role) for role in ROLES if nodes}, time.monotonic()
    yield
    usages = [f", {role} {read_cpu_seconds(role) - seconds:.2f} core-s" for role, seconds in old_seconds.items()]
    print(f"{label}: {time.monotonic() - start_time:.2f} s{''.join(usages)}", flush=True)


def run_reports(cluster: Cluster, names: Sequence[str]) -> list[list[Row]]:
    old_count = count_offloads(cluster)
    results = [cluster.query(REPORTS[name]) for name in names]
    if count_offloads(cluster) - old_count < len(names):
        raise AssertionError(f"one of the reports {names} was not offloaded")
    return results


def refund_orders(cluster: Cluster, order_count: int, refund_count: int) -> None:
    def run_client(client_index: int) -> None:
        with cluster.connect_postgres() as connection:
            for _ in range(client_index, refund_count, REFUND_CLIENT_COUNT):
                connection.execute(f"SELECT refund_order({random.randint(1, order_count)}, 10, 1)")

    with ThreadPoolExecutor(REFUND_CLIENT_COUNT) as executor:
        list(executor.map(run_client, range(REFUND_CLIENT_COUNT)))


def run_analysts(cluster: Cluster, names: Sequence[str], analyst_count: int, duration_seconds: int) -> None:
    durations: dict[str, list[float]] = defaultdict(list)
    end_time, compute_count = time.monotonic() + duration_seconds, len(cluster.get_node_names("compute"))

    def run_analyst(analyst_index: int) -> None:
        with cluster.connect_postgres(analyst_index % compute_count) as connection:
            for name in itertools.islice(itertools.cycle(names), analyst_index, None):
                if (start_time := time.monotonic()) >= end_time:
                    return
                connection.execute(REPORTS[name]).fetchall()
                durations[name].append(time.monotonic() - start_time)

    with ThreadPoolExecutor(analyst_count) as executor:
        list(executor.map(run_analyst, range(analyst_count)))
    durations["all"] = list(itertools.chain(*durations.values()))
    for name, seconds in sorted(durations.items()):
        median, p99 = statistics.median(seconds), numpy.percentile(seconds, 99)
        print(f"Report {name}: {len(seconds)} runs, median {median:.2f} s, p99 {p99:.2f} s")


def measure_reports(cluster: Cluster, arguments: argparse.Namespace) -> None:
    names, parameters = arguments.reports, setup.read_parameters(cluster)
    order_count = parameters.order_count if parameters else arguments.orders
    for label, name in itertools.product(("First", "Second"), names):
        with print_usage(cluster, f"{label} run of report {name}"):
            run_reports(cluster, [name])
    for _ in range(arguments.runs):
        # The query server applies most changes in the background, so the outer figure is the whole cost.
        with print_usage(cluster, f"{arguments.refunds} refunds and then the reports"):
            refund_orders(cluster, order_count, arguments.refunds)
            with print_usage(cluster, "  The reports alone"):
                run_reports(cluster, names)
    if arguments.analysts:
        customer_count = parameters.customer_count if parameters else None
        options = workload.LoadOptions(
            order_count,
            arguments.duration,
            "returns",
            client_count=64,
            rate=arguments.rate,
            customer_count=customer_count,
        )
        with ExitStack() as stack, print_usage(cluster, f"{arguments.analysts} analysts"):
            load = stack.enter_context(workload.PgbenchRun.start(cluster, options)) if arguments.rate else None
            run_analysts(cluster, names, arguments.analysts, arguments.duration)
            if load:
                print(f"{len(load.wait_for_transactions())} transactions ran beside them")
    if not arguments.no_check:
        fixed_names = [name for name in names if name != "now"]
        results = run_reports(cluster, fixed_names)
        cluster.tier(evict=True)
        if results != run_reports(cluster, fixed_names):
            raise AssertionError("a repeated report differs from a first run")
        print("The repeated reports equal new first runs.")


def run_benchmark() -> None:
    arguments = parse_arguments()
    if arguments.config:
        return measure_reports(Cluster(arguments.config.parent, arguments.config), arguments)
    with (
        tempfile.TemporaryDirectory(prefix="waterline-reports-") as directory,
        setup.create_cluster(Path(directory), arguments.set, computes=1, object_store_latency_ms=30) as cluster,
    ):
        customer_count = workload.get_default_customer_count(arguments.orders)
        setup.attach_history(cluster, Parameters(arguments.orders, customer_count, arguments.aged))
        measure_reports(cluster, arguments)


if __name__ == "__main__":
    run_main(run_benchmark)
