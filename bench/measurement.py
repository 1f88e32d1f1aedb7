"""One timed run of a mix, and its figures."""

import itertools
import resource
import threading
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import numpy
import pyarrow

from bench.monitor import LagSample, run_analyst, sample_lag
from harness import Cluster, Engine, workload
from harness.workload import LoadOptions, PgbenchRun

PERCENTILES = (50, 99, 99.9)
ANALYST_ENGINES: tuple[Engine, ...] = ("duckdb", "query-server")
# Cumulative resource use by (role, resource). The resources are "cpu_seconds" and "written_bytes".
Usage = Mapping[tuple[str, str], float]


@dataclass
class Measurement:
    system: str
    options: LoadOptions
    transactions: pyarrow.Table
    usage: Usage
    lag_samples: list[LagSample] = field(default_factory=list)
    query_durations: list[float] = field(default_factory=list)

    def get_end_times(self) -> Any:
        return self.transactions["end_seconds"].to_numpy() + self.transactions["end_microseconds"].to_numpy() / 1e6

    def get_latencies_ms(self, script_index: int | None = None) -> Any:
        """In an open-loop run, pgbench measures from each transaction's scheduled start."""
        latencies = self.transactions["latency_us"].to_numpy() / 1000
        is_selected = self.transactions["script_index"].to_numpy() == script_index
        return latencies if script_index is None else latencies[is_selected]

    def compute_rate(self) -> float:
        end_times = self.get_end_times()
        return float(len(end_times) / (end_times.max() - (end_times - self.get_latencies_ms() / 1000).min()))

    def compute_p99_ms(self) -> float:
        return float(numpy.percentile(self.get_latencies_ms(), 99))

    def format_details(self) -> str:
        lines = [f"  {'transaction':<14}{'count':>12}" + "".join(f"{f'p{rank} ms':>12}" for rank in PERCENTILES)]
        for index, name in [*enumerate(workload.MIXES[self.options.mix]), (None, "all")]:
            if len(latencies := self.get_latencies_ms(index)):
                columns = "".join(f"{value:12.2f}" for value in numpy.percentile(latencies, PERCENTILES))
                lines.append(f"  {name:<14}{len(latencies):12,}{columns}")
        lines.append(format_usage(self.usage, len(self.transactions)))
        if lags := [sample.lag_seconds for sample in self.lag_samples]:
            lines.append(f"  analytics lag: median {numpy.median(lags):.1f} s, maximum {max(lags):.1f} s")
        if durations := self.query_durations:
            lines.append(f"  analyst queries: {len(durations)}, median {numpy.median(durations):.2f} s")
        return "\n".join(lines)


def get_cluster_usage(cluster: Cluster) -> Usage:
    usage: dict[tuple[str, str], float] = defaultdict(float)
    for node in cluster.get_config()["node"]:
        metrics = cluster.get_metrics(node["name"])
        usage[node["role"], "cpu_seconds"] += metrics["process_cpu_seconds_total"]
        usage[node["role"], "written_bytes"] += metrics["process_written_bytes_total"]
    return usage


def add_client_usage(usage: Usage) -> Usage:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return {**usage, ("load generator", "cpu_seconds"): children.ru_utime + children.ru_stime}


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
    old_usage = add_client_usage(get_usage())
    with PgbenchRun(endpoints, options) as run:
        transactions = run.wait_for_transactions()
    return Measurement(system, options, transactions, subtract_usage(add_client_usage(get_usage()), old_usage))


def measure_cluster(cluster: Cluster, options: LoadOptions, analyst_count: int) -> Measurement:
    """Runs the load beside the analysts, then checks that exactly the acknowledged rows were added."""
    old_counts = workload.count_rows(cluster)
    endpoints = [cluster.get_postgres_environment(index) for index in range(len(cluster.get_node_names("compute")))]
    stop_event = threading.Event()
    with ThreadPoolExecutor(analyst_count + 1) as executor:
        sampler = executor.submit(sample_lag, cluster, stop_event, max(2, options.duration_seconds // 10))
        engines = itertools.islice(itertools.cycle(ANALYST_ENGINES), analyst_count)
        analysts = [executor.submit(run_analyst, cluster, stop_event, engine) for engine in engines]
        try:
            measurement = measure_load("waterline", endpoints, options, lambda: get_cluster_usage(cluster))
        finally:
            stop_event.set()
    measurement.lag_samples = sampler.result()
    measurement.query_durations = [duration for analyst in analysts for duration in analyst.result()]
    workload.check_acknowledged_rows(cluster, old_counts, options.mix, measurement.transactions)
    return measurement
