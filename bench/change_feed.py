"""Measures the lag of pg_recvlogical beside the standard mix, and the rate at which it reads a backlog."""

import argparse
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from harness import POSTGRES_BIN_DIRECTORY, Cluster, workload
from harness.command import run_main
from harness.workload import LoadOptions, PgbenchRun

ORDER_COUNT = 200_000
POSTGRES_EPOCH_SECONDS = 946_684_800
END_MARKER = b"end of the load"
# pg_recvlogical ends each message with a newline. The commit's end position has 16 zero bits, and its time follows.
COMMIT_MESSAGE = re.compile(rb"\nC\0.{14}\0\0(.{8})", re.DOTALL)
COMMIT_MESSAGE_BYTES = 27


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-feed", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--rate", type=int, default=40_000, help="transactions per second to offer")
    parser.add_argument("--clients", type=int, default=512, help="connections, over all compute nodes")
    parser.add_argument("--duration", type=int, default=20, help="seconds of load")
    parser.add_argument("--unpublished", action="store_true", help="run the load without a publication, to compare")
    return parser.parse_args()


def measure_lags(cluster: Cluster, slot: str) -> list[float]:
    """Reads `slot` up to `END_MARKER`, and returns the seconds from each commit to its arrival."""
    command = [
        *(str(POSTGRES_BIN_DIRECTORY / "pg_recvlogical"), f"--dbname={cluster.get_postgres_url()}", f"--slot={slot}"),
        *("--start", "--no-loop", "--file=-", "-oproto_version=1", "-opublication_names=shop", "-omessages=on"),
    ]
    lags: list[float] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0, pipesize=1 << 20) as process:
        assert process.stdout
        data = b""
        while END_MARKER not in data:
            if not (chunk := process.stdout.read(1 << 20)):
                raise EOFError(f"pg_recvlogical exited after {len(lags)} transactions")
            data, arrival_time = data[1 - COMMIT_MESSAGE_BYTES :] + chunk, time.time() - POSTGRES_EPOCH_SECONDS
            lags.extend(arrival_time - int.from_bytes(commit_us) / 1e6 for commit_us in COMMIT_MESSAGE.findall(data))
            # A blocked reader would be woken for each message.
            time.sleep(0.001)
        process.terminate()
    return lags


def get_cpu_seconds(cluster: Cluster) -> float:
    nodes = [psutil.Process(node["pid"]) for node in cluster.get_status()["nodes"]]
    return sum(sum(each.cpu_times()[:4]) for node in nodes for each in [node, *node.children(recursive=True)])


def get_log_bytes(cluster: Cluster) -> float:
    return max(cluster.get_metrics(name)["waterline_log_stored_bytes_total"] for name in cluster.get_node_names("log"))


def run_load(cluster: Cluster, arguments: argparse.Namespace) -> None:
    options = LoadOptions(ORDER_COUNT, arguments.duration, client_count=arguments.clients, rate=arguments.rate)
    start_seconds, start_bytes = get_cpu_seconds(cluster), get_log_bytes(cluster)
    with PgbenchRun.start(cluster, options) as run:
        count = len(run.wait_for_transactions())
    cpu_us = (get_cpu_seconds(cluster) - start_seconds) / count * 1e6
    print(f"load: {count} transactions, {count / arguments.duration:.0f} per second")
    print(f"each: {cpu_us:.0f} µs of CPU, {(get_log_bytes(cluster) - start_bytes) / count:.0f} bytes in the log")


def run_benchmark() -> None:
    arguments = parse_arguments()
    with (
        ThreadPoolExecutor(1) as executor,
        tempfile.TemporaryDirectory(prefix="waterline-feed-") as directory,
        Cluster.create(Path(directory), computes=2) as cluster,
    ):
        workload.load_history(cluster, ORDER_COUNT)
        if arguments.unpublished:
            return run_load(cluster, arguments)
        cluster.query("CREATE PUBLICATION shop FOR ALL TABLES")
        for slot in ["live", "backlog"]:
            cluster.query(f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')")
        live_lags = executor.submit(measure_lags, cluster, "live")
        run_load(cluster, arguments)
        cluster.query(f"SELECT pg_logical_emit_message(false, '', '{END_MARKER.decode()}')")
        lags = sorted(live_lags.result())
        p50, p99, maximum = (1000 * lags[int(rank * (len(lags) - 1))] for rank in (0.5, 0.99, 1))
        print(f"feed: {len(lags)} transactions, lag p50 {p50:.0f} ms, p99 {p99:.0f} ms, maximum {maximum:.0f} ms")
        start_time = time.monotonic()
        if (count := len(measure_lags(cluster, "backlog"))) != len(lags):
            raise AssertionError(f"the second slot has {count} transactions; expected {len(lags)}")
        rate = count / (time.monotonic() - start_time)
        print(f"backlog: {rate:.0f} transactions per second")


run_main(run_benchmark)
