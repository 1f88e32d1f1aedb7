"""Runs a mix of the reference workload and checks the result. The last line has transactions per second and p99."""

import argparse
import dataclasses
import statistics
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from bench.computed import setup
from bench.computed.generator import Parameters
from bench.histories import ComputedHistory, History, open_history
from bench.measurement import Measurement, format_peak_memory, measure_cluster
from bench.options import add_load_arguments, add_report_argument, build_load_options
from bench.peer import Peer, start_peer
from bench.plots import plot_measurements
from bench.rate_search import find_highest_rate
from bench.rust_client import run_rust_client
from harness import Cluster, workload
from harness.cluster import CommandError
from harness.command import run_main
from harness.workload import LoadOptions

# 24 sessions, whose clients far outnumber the 1,000 customers.
OVERLOAD_DEFAULTS = {"driver": "rust", "threads": 24, "clients": 7680, "orders": 10_000, "page_servers": 4}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_load_arguments(parser)
    runs = parser.add_argument_group("runs")
    runs.add_argument("--driver", choices=["pgbench", "rust"], default="pgbench", help="rust bypasses PostgreSQL")
    runs.add_argument("--threads", type=int, help="threads of the rust driver; one per 128 clients if absent")
    runs.add_argument("--backlog", action="store_true", help="rust: pause folding, and time it after the run")
    runs.add_argument(
        "--kill", metavar="NODE", help="rust: kill a node, log-leader or log-follower for the middle third"
    )
    runs.add_argument("--pause", metavar="NODE", help="rust: as --kill, but pause it")
    runs.add_argument(
        "--history",
        choices=["warm", "cold", "computed"],
        default="warm",
        help="cold evicts it before each run; computed stores none of it, and so can have any size",
    )
    runs.add_argument("--warmup", type=int, default=5, help="seconds of load at the start of each run")
    runs.add_argument("--max-p99-ms", type=float, help="each run searches for the highest rate with this hot p99")
    runs.add_argument("--runs", type=int, default=1, help="the last line has their medians")
    runs.add_argument("--analysts", type=int, default=0, help="clients that run reports and invariants meanwhile")
    computed = parser.add_argument_group("a computed history")
    computed.add_argument("--customers", type=int, help="a tenth of the orders, at most 500 million, if absent")
    computed.add_argument("--aged", action="store_true", help="with 28 days of refunds, and overlapping index runs")
    add_report_argument(parser)
    existing = parser.add_argument_group("an existing cluster, which is loaded unless it has an orders table")
    existing.add_argument("--dir", type=Path, help="the directory of a local cluster")
    existing.add_argument("--config", type=Path, help="the configuration file of a cluster")
    temporary = parser.add_argument_group("a temporary cluster, in TMPDIR")
    temporary.add_argument("--computes", type=int, default=2, help="compute nodes")
    temporary.add_argument("--page-servers", type=int, default=3, help="page servers")
    temporary.add_argument("--log-nodes", type=int, default=3, help="log nodes")
    temporary.add_argument("--object-stores", type=int, default=1, help="nodes of the object store")
    temporary.add_argument("--object-store-latency-ms", type=int, default=30, help="added to every request")
    temporary.add_argument("--set", action="append", default=[], help="as for `waterline local start`")
    parser.add_argument("--peer", action="store_true", help="alternate with runs on workload/postgres-cdc.sh's servers")
    parser.add_argument("--peer-clients", type=int, default=512, help="the most connections to the peer")
    parser.add_argument("--plot", type=Path, metavar="FILE", help="write a PNG or SVG of rate, latency and lag")
    parser.add_argument(
        "--overload", action="store_true", help=f"queue on exclusive locks, by default with {OVERLOAD_DEFAULTS}"
    )
    if parser.parse_args().overload:
        parser.set_defaults(**OVERLOAD_DEFAULTS)
    arguments = parser.parse_args()
    if arguments.driver == "rust" and (arguments.peer or arguments.plot or arguments.analysts or arguments.runs > 1):
        parser.error("--peer, --plot, --analysts and --runs need --driver pgbench")
    if arguments.driver != "rust" and (arguments.backlog or arguments.kill or arguments.pause):
        parser.error("--backlog, --kill and --pause need --driver rust")
    if arguments.history != "computed" and (arguments.customers or arguments.aged):
        parser.error("--customers and --aged need --history computed")
    if arguments.history == "computed" and arguments.peer:
        parser.error("the peer cannot read --history computed")
    return arguments


def open_cluster(arguments: argparse.Namespace, stack: ExitStack, work_directory: Path) -> Cluster:
    if arguments.dir or arguments.config:
        return Cluster(arguments.dir or work_directory, arguments.config)
    names = ("computes", "page_servers", "log_nodes", "object_stores", "object_store_latency_ms")
    options = {name: getattr(arguments, name) for name in names}
    create_cluster = setup.create_cluster if arguments.history == "computed" else Cluster.create
    return stack.enter_context(create_cluster(work_directory / "cluster", arguments.set, **options))


def load_history_if_absent(arguments: argparse.Namespace, cluster: Cluster) -> None:
    if cluster.query("SELECT to_regclass('orders')") != [(None,)]:
        return
    start_time = time.monotonic()
    if arguments.history == "computed":
        customer_count = arguments.customers or workload.get_default_customer_count(arguments.orders)
        parameters = Parameters(arguments.orders, customer_count, arguments.aged)
        setup.attach_history(cluster, parameters)
        print(f"Attached a {parameters.format_label()}, in {time.monotonic() - start_time:.0f} s", flush=True)
        if setup.wait_for_resident_tables(cluster):
            print(f"The resident tables were loaded after {time.monotonic() - start_time:.0f} s", flush=True)
    else:
        workload.load_history(cluster, arguments.orders)
        print(f"Loaded {arguments.orders:,} orders in {time.monotonic() - start_time:.0f} s", flush=True)


def run_alternately(arguments: argparse.Namespace, history: History, peer: Peer | None) -> list[Measurement]:
    options = dataclasses.replace(build_load_options(arguments, history), warmup_seconds=arguments.warmup)
    measurements = []

    def record_measurement(measure: Callable[[LoadOptions], Measurement], options: LoadOptions) -> None:
        max_p99_ms = arguments.max_p99_ms
        measurement = find_highest_rate(measure, options, max_p99_ms) if max_p99_ms else measure(options)
        print(f"{measurement.system}: {format_result([measurement])}\n{measurement.format_details()}", flush=True)
        measurements.append(measurement)

    for run_index in range(arguments.runs):
        history.cluster.tier(evict=arguments.history == "cold")
        print(f"Run {run_index + 1} of {arguments.runs}", flush=True)
        record_measurement(lambda options: measure_cluster(history, options, arguments.analysts), options)
        if peer:
            client_count = min(options.client_count, arguments.peer_clients)
            record_measurement(peer.measure, dataclasses.replace(options, client_count=client_count))
    return measurements


def run_pgbench(arguments: argparse.Namespace, history: History, peer: Peer | None) -> str:
    measurements = run_alternately(arguments, history, peer)
    if arguments.plot:
        plot_measurements(measurements, arguments.plot)
    own_runs, peer_runs = ([run for run in measurements if run.system == name] for name in ("waterline", "peer"))
    if peer_runs:
        ratios = (own.compute_rate() / other.compute_rate() for own, other in zip(own_runs, peer_runs, strict=True))
        print(f"Peer: {format_result(peer_runs)}. Ratio by run: {', '.join(f'{ratio:.2f}' for ratio in ratios)}")
    return format_result(own_runs)


def format_result(measurements: list[Measurement]) -> str:
    rate = statistics.median(measurement.compute_rate() for measurement in measurements)
    p99_ms = statistics.median(measurement.compute_p99_ms() for measurement in measurements)
    return f"{rate:.0f} transactions/s, p99 {p99_ms:.2f} ms"


def run_benchmark() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        work_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="waterline-bench-")))
        # When root runs the peer, its servers run as another user.
        work_directory.chmod(0o711)
        cluster = open_cluster(arguments, stack, work_directory)
        load_history_if_absent(arguments, cluster)
        history = open_history(cluster, arguments.whole_reports)
        if arguments.history == "computed" and not isinstance(history, ComputedHistory):
            raise CommandError("--history computed was given, but the cluster has a loaded history")
        peer = stack.enter_context(start_peer(work_directory, arguments.orders)) if arguments.peer else None
        is_rust = arguments.driver == "rust"
        result = run_rust_client(arguments, history) if is_rust else run_pgbench(arguments, history, peer)
        history.check_final_state()
        if not arguments.config:
            print(format_peak_memory(cluster))
    print(build_load_options(arguments, history).add_label(result))


run_main(run_benchmark)
