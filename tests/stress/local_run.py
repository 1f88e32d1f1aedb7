"""A run on a local cluster, with the faults of the fault test."""

import time
from pathlib import Path

import duckdb

from faults.injector import Injector, Schedule
from faults.runner import CLUSTER_SETTINGS
from harness import Cluster, wait_until
from harness.network import create_network
from stress.checker import load_records
from stress.recorder import (
    RECOVERY_TIMEOUT_SECONDS,
    Load,
    Recorder,
    create_machine,
    create_tables,
    record_final_state,
    record_load,
)
from stress.snapshots import READERS

RECOVERY_COMMIT_COUNT = 500
# On one machine, requests are otherwise never held for a batch.
# The defaults of nodes on separate machines.
STRESS_SETTINGS = CLUSTER_SETTINGS | {
    "settings.request_batching": "always",
    "settings.log_threads": 3,
    "settings.page_server_request_threads": 3,
}

# Backend queues need this test's rate. The fault test requires the other paths.
REQUIRED_PATHS = ("queued_batches", "deferred_commits", "prefetch")


class LoadMonitor:
    """Implements `faults.injector.ServiceMonitor`."""

    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self.cluster, self.recorder = cluster, recorder

    def record_event(self, description: str) -> None:
        print(f"{time.strftime('%T')} {sum(self.recorder.count_commits())} commits: {description}", flush=True)

    def wait_for_commits(self, compute_indexes: set[int], timeout_seconds: float) -> None:
        first_counts = self.recorder.count_commits()

        def has_commits() -> bool:
            counts = self.recorder.count_commits()
            return all(counts[index] >= first_counts[index] + RECOVERY_COMMIT_COUNT for index in compute_indexes)

        wait_until(has_commits, f"commits on the compute nodes {sorted(compute_indexes)}", timeout_seconds)

    def wait_for_full_service(self) -> None:
        wait_until(self.cluster.is_healthy, "every node to be ready", RECOVERY_TIMEOUT_SECONDS)
        self.wait_for_commits(set(range(len(self.cluster.get_node_names("compute")))), RECOVERY_TIMEOUT_SECONDS)
        self.cluster.wait_for_fold(RECOVERY_TIMEOUT_SECONDS)


def record_under_faults(
    cluster: Cluster, schedule: Schedule, load: Load, order_count: int, directory: Path
) -> duckdb.DuckDBPyConnection:
    """Returns the records. Fails with `TimeoutError` if service does not return."""
    with create_network(cluster) as network:
        create_tables(cluster, order_count)
        with record_load(cluster, create_machine(0, directory), load) as recorder:
            monitor = LoadMonitor(cluster, recorder)
            injector = Injector(cluster, monitor, network, schedule.seed)
            monitor.wait_for_full_service()
            for faults in injector.generate_rounds(schedule):
                injector.run_round(faults)
            print(injector.fast_paths.format_counts())
            if unused_paths := [path for path in REQUIRED_PATHS if not injector.fast_paths.counts[path]]:
                raise AssertionError(f"the fast paths {unused_paths} did not run during any fault")
            wait_until(
                lambda: len(list(directory.glob("*.snapshots.json"))) == len(READERS),
                "a snapshot from every reader",
                RECOVERY_TIMEOUT_SECONDS,
            )
        record_final_state(cluster, directory)
    return load_records(directory, cluster.get_max_staleness_seconds(), clock_skew_ms=0)
