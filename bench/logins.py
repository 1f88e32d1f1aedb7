"""Connects many clients at once to a temporary cluster under an open-loop load, and reports that load's p99."""

import argparse
import multiprocessing
import resource
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from bench.histogram import Histogram
from harness import Cluster, CommandError, wire, workload
from harness.command import run_main
from harness.workload import LoadOptions, PgbenchRun

ORDER_COUNT = 200_000
LOAD_CLIENT_COUNT = 256
WARMUP_SECONDS = 4
# Before the logins, during and after them, and while the new clients leave.
PERIOD_SECONDS = 2
# Clients of one process that are at the same step of their logins.
GROUP_SIZE = 125


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-logins", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--clients", type=int, default=5000, help="new connections, over all compute nodes")
    parser.add_argument("--processes", type=int, default=4, help="processes that open them")
    parser.add_argument("--rate", type=int, default=10_000, help="transactions per second of the standard mix")
    parser.add_argument("--computes", type=int, default=2, help="compute nodes")
    parser.add_argument("--runs", type=int, default=3, help="bursts of logins")
    arguments = parser.parse_args()
    for name, value in vars(arguments).items():
        if value < 1:
            parser.error(f"--{name} must be positive, got {value}")
    return arguments


def log_in_group(clients: list[wire.WireClient]) -> None:
    """Runs SCRAM and one query on each connection. Unlike libpq, this derives the password's key only once."""

    def exchange_all(requests: list[bytes], tags: bytes) -> list[list[wire.Message]]:
        for client, request in zip(clients, requests, strict=True):
            client.socket.sendall(request)
        replies = [client.read_until(tags) for client in clients]
        if failures := [reply for reply in replies if not reply or b"E" in dict(reply)]:
            raise CommandError(f"{len(failures)} logins failed, the first with {failures[0]}")
        return replies

    parameters = clients[0].parameters
    exchange_all([wire.build_startup(user=parameters["user"], database=parameters["dbname"])] * len(clients), b"R")
    challenges = exchange_all([wire.build_sasl_start()] * len(clients), b"R")
    proofs = (wire.build_client_final(parameters["password"], body[4:]) for [(_, body)] in challenges)
    exchange_all([wire.build_message(b"p", proof) for proof in proofs], b"Z")
    exchange_all([wire.build_query("SELECT 1")] * len(clients), b"Z")


def connect_clients(urls: list[str], start_time: float) -> float:
    """Opens one connection to each of `urls`, keeps them for a period, and returns the seconds until the last reply."""
    time.sleep(max(0, start_time - time.time()))
    with ExitStack() as stack:
        for index in range(0, len(urls), GROUP_SIZE):
            log_in_group([stack.enter_context(wire.WireClient(url)) for url in urls[index : index + GROUP_SIZE]])
        seconds = time.time() - start_time
        time.sleep(max(0, PERIOD_SECONDS - seconds))
    return seconds


def measure_burst(cluster: Cluster, executor: ProcessPoolExecutor, arguments: argparse.Namespace) -> str:
    node_urls = [cluster.get_postgres_url(index) for index in range(arguments.computes)]
    urls = [node_urls[index * len(node_urls) // arguments.clients] for index in range(arguments.clients)]
    duration_seconds = WARMUP_SECONDS + 3 * PERIOD_SECONDS + 1
    options = LoadOptions(ORDER_COUNT, duration_seconds, client_count=LOAD_CLIENT_COUNT, rate=arguments.rate)
    old_counts = workload.count_rows(cluster)
    with PgbenchRun.start(cluster, options) as run:
        start_second = int(time.time()) + 1 + WARMUP_SECONDS + PERIOD_SECONDS
        shares = [urls[index :: arguments.processes] for index in range(arguments.processes)]
        login_seconds = max(executor.map(connect_clients, shares, [start_second] * len(shares)))
        histogram = Histogram.from_log(run.wait_for_transactions(), list(workload.MIXES[options.mix]))
    workload.check_row_growth(cluster, old_counts, histogram.count_by_script())

    def compute_worst_p99_ms(period_index: int) -> float:
        first_second = start_second + period_index * PERIOD_SECONDS
        seconds = range(first_second, first_second + PERIOD_SECONDS)
        return max(histogram.select_seconds(second, second + 1).compute_percentile_ms(99) for second in seconds)

    before_ms, during_ms, leaving_ms = map(compute_worst_p99_ms, (-1, 0, 1))
    return (
        f"{arguments.clients} clients logged in and ran a query in {login_seconds:.2f} s. The load's p99 in its worst "
        f"second: {before_ms:.1f} ms before, {during_ms:.1f} ms meanwhile, {leaving_ms:.1f} ms as they left"
    )


def run_benchmark() -> None:
    arguments = parse_arguments()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="waterline-logins-")))
        cluster = stack.enter_context(Cluster.create(directory, computes=arguments.computes))
        workload.load_history(cluster, ORDER_COUNT)
        cluster.tier()
        executor = stack.enter_context(ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")))
        for _ in range(arguments.runs):
            print(measure_burst(cluster, executor, arguments), flush=True)


if __name__ == "__main__":
    run_main(run_benchmark)
