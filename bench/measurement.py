"""One timed run of a mix, and its figures."""

import dataclasses
import math
import re
import resource
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from bench.histogram import Histogram
from bench.histories import History
from bench.monitor import Observations, observe_cluster
from harness import Cluster, workload
from harness.workload import ClientLog, LoadOptions, PgbenchRun

PERCENTILES = (50, 99, 99.9)
HOT_SCRIPT_NAMES = ("place_order", "update_status", "flash_sale")
# Cumulative resource use by (role, resource). The resources are "cpu_seconds" and "written_bytes".
Usage = Mapping[tuple[str, str], float]


@dataclass
class Measurement:
    system: str
    options: LoadOptions
    transactions: Histogram
    usage: Usage
    observations: Observations = field(default_factory=Observations)
    # By script, with the transactions of the warm-up.
    acknowledged_counts: Mapping[str, int] = field(default_factory=dict)
    client_logs: Sequence[ClientLog] = ()

    def compute_rate(self) -> float:
        return self.transactions.compute_rate()

    def compute_p99_ms(self) -> float:
        return self.transactions.compute_percentile_ms(99)

    def compute_hot_p99_ms(self) -> float:
        return self.transactions.compute_percentile_ms(99, HOT_SCRIPT_NAMES)

    def format_details(self, pause_seconds: float | None = None) -> str:
        lines = [f"  {'transaction':<14}{'count':>12}" + "".join(f"{f'p{rank} ms':>12}" for rank in PERCENTILES)]
        if self.options.history_label:
            lines.insert(0, f"  on a {self.options.history_label}")
        counts = self.transactions.count_by_script()
        hot_names = [name for name in counts if name in HOT_SCRIPT_NAMES]
        for label, names in [*((name, [name]) for name in counts), ("hot", hot_names), ("all", list(counts))]:
            columns = "".join(f"{self.transactions.compute_percentile_ms(rank, names):12.2f}" for rank in PERCENTILES)
            lines.append(f"  {label:<14}{sum(counts[name] for name in names):12,}{columns}")
        lines.append(f"  longest pause: {pause_seconds or self.transactions.compute_longest_pause_seconds():.2f} s")
        if self.usage:
            lines.append(format_usage(self.usage, len(self.transactions)))
        return "\n".join([*lines, *self.observations.format_lines()])


def get_cluster_usage(cluster: Cluster) -> Usage:
    usage: dict[tuple[str, str], float] = defaultdict(float)
    for node in cluster.get_config()["node"]:
        metrics = cluster.get_metrics(node["name"])
        usage[node["role"], "cpu_seconds"] += metrics["process_cpu_seconds_total"]
        usage[node["role"], "written_bytes"] += metrics["process_written_bytes_total"]
    return usage


def add_client_usage(usage: Usage, running_pids: Sequence[int] = ()) -> Usage:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    running_seconds = sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in running_pids)
    return {**usage, ("load generator", "cpu_seconds"): children.ru_utime + children.ru_stime + running_seconds}


def subtract_usage(usage: Usage, old_usage: Usage) -> Usage:
    return {key: value - old_usage[key] for key, value in usage.items()}


def format_usage(usage: Usage, transaction_count: int) -> str:
    lines = [f"  {'per transaction':<14}{'CPU us':>11}{'disk bytes':>12}"]
    roles = sorted({role for role, _ in usage})
    for label, selected_roles in [*((role, [role]) for role in roles), ("all", roles)]:
        cpu_seconds, written_bytes = (
            sum(usage.get((role, name), 0) for role in selected_roles) / transaction_count
            for name in ("cpu_seconds", "written_bytes")
        )
        lines.append(f"  {label:<14}{cpu_seconds * 1e6:12.1f}{written_bytes:12.0f}")
    return "\n".join(lines)


def measure_load(
    system: str, endpoints: Sequence[Mapping[str, str]], options: LoadOptions, get_usage: Callable[[], Usage]
) -> Measurement:
    """The warm-up uses the same connections, because a new backend has empty caches."""
    run_options = dataclasses.replace(options, duration_seconds=options.warmup_seconds + options.duration_seconds)
    start_second = math.ceil(time.time() + options.warmup_seconds) if options.warmup_seconds else 0
    with PgbenchRun(endpoints, run_options) as run:
        time.sleep(max(0, start_second - time.time()))
        old_usage = add_client_usage(get_usage(), [process.pid for process in run.processes])
        histogram = Histogram.from_log(run.wait_for_transactions(), list(workload.MIXES[options.mix]))
        usage = subtract_usage(add_client_usage(get_usage()), old_usage)
        client_logs = run.read_client_logs()
    transactions = histogram.select_seconds(start_second, histogram.get_end_unix_second())
    return Measurement(system, options, transactions, usage, Observations(), histogram.count_by_script(), client_logs)


def measure_cluster(history: History, options: LoadOptions, analyst_count: int) -> Measurement:
    """Runs the load beside the analysts, then checks that exactly the acknowledged rows were added."""
    cluster, old_counts = history.cluster, history.count_rows()
    endpoints = [cluster.get_postgres_environment(index) for index in range(len(cluster.get_node_names("compute")))]
    with observe_cluster(history, analyst_count, options.duration_seconds) as observations:
        measurement = measure_load("waterline", endpoints, options, lambda: get_cluster_usage(cluster))
    workload.compare_row_counts(old_counts, history.count_rows(), measurement.acknowledged_counts)
    history.client_logs += measurement.client_logs
    return dataclasses.replace(measurement, observations=observations)


def format_peak_memory(cluster: Cluster) -> str:
    """Gives the largest peak among the nodes of each role, which must be on this machine. PostgreSQL is left out."""
    peaks_mib: dict[str, int] = {}
    for node in cluster.get_status()["nodes"]:
        peak_kib = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[0]
        peaks_mib[node["role"]] = max(peaks_mib.get(node["role"], 0), int(peak_kib) // 1024)
    return "Peak resident memory: " + ", ".join(f"{role} {peak_mib} MiB" for role, peak_mib in peaks_mib.items())
