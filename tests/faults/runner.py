"""One run of the fault test on a new cluster."""

import itertools
import time
from collections import Counter

from faults.fast_paths import FAST_PATHS
from faults.history import History
from faults.injector import Injector, Schedule
from faults.recorder import record_history
from harness import Cluster
from harness.network import create_network

# The durations are scaled down, so that a fault of seconds reaches unknown outcomes, refusals and collected files.
CLUSTER_SETTINGS = {
    "settings.fold_interval_ms": 500,
    "settings.max_staleness_seconds": 6,
    "settings.retention_seconds": 20,
    "settings.max_scan_seconds": 20,
    "settings.retry_timeout_ms": 5000,
}
CLUSTER_OPTIONS = {"transcoders": 2, "metadata_services": 2, "object_store_latency_ms": 2}


def run_schedule(cluster: Cluster, schedule: Schedule) -> History:
    """Fails with `AssertionError` if a promise is broken, and with `TimeoutError` if service does not return."""
    with (
        create_network(cluster) as network,
        record_history(cluster, schedule.seed, schedule.evicts_periodically) as recorder,
    ):
        injector = Injector(cluster, recorder, network, schedule.seed)
        for faults in injector.generate_rounds(schedule):
            start_time = time.monotonic()
            print(f"{start_time:.1f} {', '.join(map(str, faults))}: ", end="", flush=True)
            injector.run_round(faults, FAST_PATHS)
            print(f"longest pause in commits {measure_longest_pause(recorder.history, start_time):.1f} s", flush=True)
        print(injector.fast_paths.format_counts())
    return recorder.history


def measure_longest_pause(history: History, start_time: float) -> float:
    commits = (item for item in history.transfers if item.outcome == "committed" and item.end_time > start_time)
    times = sorted([start_time, *(item.end_time for item in commits if item.end_time < float("inf"))])
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def summarize_history(history: History) -> str:
    outcomes = Counter(transfer.outcome for transfer in history.transfers)
    snapshots = Counter(snapshot.engine for snapshot in history.snapshots)
    forms = Counter(transfer.form for transfer in history.transfers if transfer.outcome == "committed")
    errors = Counter(error.sqlstate or f"{error.client} without SQLSTATE" for error in history.errors)
    return (
        f"transfers: {dict(outcomes)}\ncommitted: {dict(forms)}\n"
        f"snapshots: {dict(snapshots)}\npoint reads: {len(history.point_reads)}\n"
        f"transfers found in Parquet files: {len(set(history.keys_in_files))}\nerrors: {dict(errors)}"
    )
