"""Runs a load on a local cluster that has the workload's history, and prints where the time goes. Needs `perf`."""

import argparse
import dataclasses
import re
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy
import psutil

from bench.histogram import Histogram
from bench.histories import History, open_history
from bench.monitor import observe_cluster
from bench.options import add_load_arguments, build_load_options
from harness import Cluster, workload
from harness.command import run_main
from harness.workload import LoadOptions, PgbenchRun

SAMPLES_PER_SECOND = 29
INTERVAL_SECONDS = 0.1
# The load continues this long after the measurement, which thus excludes the clients' exit.
COOLDOWN_SECONDS = 3
# A sample's activity is the first whose pattern matches a function of its kernel stack.
ACTIVITY_PATTERNS = {
    "network": re.compile(r"\b(tcp_|sock_|unix_stream|net_rx_action|inet_)"),
    "disk": re.compile(r"\b(ext4_|blk_|jbd2_|filemap_|vfs_fsync)"),
    "wake-ups": re.compile(r"futex|poll|sched|try_to_wake_up|eventfd"),
}
ACTIVITIES = ("user code", *ACTIVITY_PATTERNS, "other kernel")
# The columns of `sample_machine`, after the time. Each is cumulative, in seconds.
MACHINE_COUNTERS = ("idle cores", "cores in iowait", "stolen cores", "CPU pressure", "I/O pressure")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-profile", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_load_arguments(parser)
    parser.add_argument("--dir", type=Path, required=True, help="a cluster on which `cargo xtask bench --dir` has run")
    parser.add_argument("--analysts", type=int, default=0, help="clients that run reports and invariants meanwhile")
    parser.add_argument("--warmup", type=int, default=10, help="seconds of load before the measurement")
    return parser.parse_args()


def get_process_roles(nodes: list[dict[str, Any]], run: PgbenchRun) -> dict[int, str]:
    roles = {process.pid: "pgbench" for process in run.processes} | {psutil.Process().pid: "analysts and driver"}
    for node in nodes:
        roles[node["pid"]] = node["role"]
        if node["role"] == "compute":
            roles |= {child.pid: "backends" for child in psutil.Process(node["pid"]).children(recursive=True)}
    return roles


def read_run_queue_seconds(roles: dict[int, str]) -> dict[Path, tuple[str, float]]:
    """Returns each thread's role, and its cumulative time as runnable without a core."""
    threads = {}
    for pid, role in roles.items():
        with suppress(FileNotFoundError, ProcessLookupError):
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
                threads[path] = role, int(path.read_text().split()[1]) / 1e9
    return threads


def sum_metrics(cluster: Cluster) -> dict[str, float]:
    totals: dict[str, float] = defaultdict(float)
    for node in cluster.get_config()["node"]:
        for name, value in cluster.get_metrics(node["name"]).items():
            totals[name.partition("{")[0]] += value
    return totals


def sample_machine(duration_seconds: int) -> Any:
    """Returns a row for each interval: the Unix time and `MACHINE_COUNTERS`."""
    rows, end_time = [], time.time() + duration_seconds
    while time.time() < end_time:
        times = psutil.cpu_times()
        pressures = (Path(f"/proc/pressure/{name}").read_text() for name in ("cpu", "io"))
        stall_seconds = (int(re.findall(r"total=(\d+)", text)[0]) / 1e6 for text in pressures)
        rows.append([time.time(), times.idle, times.iowait, times.steal, *stall_seconds])
        time.sleep(INTERVAL_SECONDS)
    return numpy.array(rows)


def count_samples(profile_path: Path, roles: dict[int, str]) -> dict[str, Counter[str]]:
    """Returns the number of samples by role and activity, without those of idle cores."""
    command = ["perf", "script", f"--input={profile_path}", "--fields=pid,ip,sym"]
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for sample in subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip().split("\n\n"):
        pid, _, stack = sample.strip().partition("\n")
        if int(pid) != 0:
            matches = (activity for activity, pattern in ACTIVITY_PATTERNS.items() if pattern.search(stack))
            activity = next(matches, "other kernel") if stack else "user code"
            counts[roles.get(int(pid), "other processes")][activity] += 1
    return counts


def print_cores(counts: dict[str, Counter[str]], queue_seconds: dict[str, float], duration_seconds: float) -> None:
    print(f"{'cores':<20}" + "".join(f"{name:>14}" for name in (*ACTIVITIES, "all", "run queue")))
    rows = [(role, counts[role], queue_seconds[role]) for role in sorted(counts)]
    for role, samples, queued in [*rows, ("all", sum(counts.values(), Counter()), sum(queue_seconds.values()))]:
        seconds = [count / SAMPLES_PER_SECOND for count in (*(samples[name] for name in ACTIVITIES), samples.total())]
        print(f"{role:<20}" + "".join(f"{value / duration_seconds:14.2f}" for value in (*seconds, queued)))


def print_timers(old_metrics: dict[str, float], metrics: dict[str, float], duration_seconds: float) -> None:
    for name in sorted(name.removesuffix("_count") for name in metrics if name.endswith("_seconds_count")):
        count, seconds = (metrics[key] - old_metrics[key] for key in (f"{name}_count", f"{name}_sum"))
        if count:
            print(f"{name}: {count / duration_seconds:,.1f} a second, mean {seconds / count * 1000:.2f} ms")


def print_latencies(columns: dict[str, Any], script_names: list[str], machine_samples: Any) -> None:
    """Also compares the intervals in which the slowest 1% of the orders ran with all intervals."""
    sample_times = machine_samples[:, 0]
    end_times = columns["end_seconds"] + columns["end_microseconds"] / 1e6
    is_measured = (sample_times[0] < end_times) & (end_times < sample_times[-1])
    print(f"{is_measured.sum() / (sample_times[-1] - sample_times[0]):,.0f} transactions a second")
    latencies_ms = columns["latency_us"] / 1000
    for index, name in enumerate(script_names):
        values = numpy.percentile(latencies_ms[is_measured & (columns["script_index"] == index)], [50, 90, 99, 100])
        print(f"{name}: p50, p90, p99 and maximum {', '.join(f'{value:.1f}' for value in values)} ms")
    is_order = is_measured & (columns["script_index"] == 0)
    is_slow = is_order & (latencies_ms >= numpy.percentile(latencies_ms[is_order], 99))
    slow_counts = numpy.histogram((end_times - latencies_ms / 2000)[is_slow], sample_times)[0]
    share = numpy.sort(slow_counts)[-len(slow_counts) // 20 :].sum() / is_slow.sum()
    print(f"{share:.0%} of the slowest 1% of {script_names[0]} ran in 5% of the intervals")
    rates = numpy.diff(machine_samples[:, 1:], axis=0) / numpy.diff(sample_times)[:, None]
    for name, values in zip(MACHINE_COUNTERS, rates.T, strict=True):
        print(f"{name}: {values.mean():.2f}, and {numpy.average(values, weights=slow_counts):.2f} for the slowest 1%")


def profile_load(history: History, options: LoadOptions, warmup_seconds: int, profile_path: Path) -> None:
    cluster = history.cluster
    """The nodes' timers include the warm-up."""
    seconds = options.duration_seconds
    run_options = dataclasses.replace(options, duration_seconds=warmup_seconds + seconds + COOLDOWN_SECONDS)
    perf_options = ["--all-cpus", "--event=cpu-clock", f"--freq={SAMPLES_PER_SECOND}", "-g", "--kernel-callchains"]
    old_counts, nodes, old_metrics = history.count_rows(), cluster.get_status()["nodes"], sum_metrics(cluster)
    with PgbenchRun.start(cluster, run_options) as run:
        time.sleep(warmup_seconds)
        roles = get_process_roles(nodes, run)
        old_threads = read_run_queue_seconds(roles)
        with subprocess.Popen(["perf", "record", "-q", *perf_options, f"-o{profile_path}", "sleep", str(seconds)]):
            machine_samples = sample_machine(seconds)
            roles |= get_process_roles(nodes, run)
            threads = read_run_queue_seconds(roles)
        transactions = run.wait_for_transactions()
    metrics = sum_metrics(cluster)
    counts = Histogram.from_log(transactions, list(workload.MIXES[options.mix])).count_by_script()
    workload.compare_row_counts(old_counts, history.count_rows(), counts)
    columns = {name: transactions[name].to_numpy() for name in transactions.column_names}
    print_latencies(columns, list(workload.MIXES[options.mix]), machine_samples)
    queue_seconds: dict[str, float] = defaultdict(float)
    for path, (role, total_seconds) in threads.items():
        queue_seconds[role] += total_seconds - old_threads.get(path, (role, 0))[1]
    print_cores(count_samples(profile_path, roles), queue_seconds, seconds)
    print_timers(old_metrics, metrics, run_options.duration_seconds)


def run_benchmark() -> None:
    arguments = parse_arguments()
    history = open_history(Cluster(arguments.dir))
    with (
        tempfile.TemporaryDirectory(prefix="waterline-profile-") as directory,
        observe_cluster(history, arguments.analysts, arguments.duration * 10) as observations,
    ):
        profile_load(history, build_load_options(arguments, history), arguments.warmup, Path(directory) / "perf.data")
    print(build_load_options(arguments, history).add_label("\n".join(observations.format_lines())))


run_main(run_benchmark)
