"""A run on a local cluster, with the faults of the fault test."""

import time
from pathlib import Path

import duckdb

from faults.injector import Fault, Injector, Schedule
from faults.runner import CLUSTER_SETTINGS
from harness import Cluster, wait_until
from harness.network import create_network
from stress.checker import load_records
from stress.fault_log import FaultLog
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
# The large inserts are refused first. This many refusals include small writes.
REFUSAL_COUNT = 200
REFUSAL_TIMEOUT_SECONDS = 600
# On one machine, requests are otherwise never held for a batch.
# The defaults of nodes on separate machines.
STRESS_SETTINGS = CLUSTER_SETTINGS | {
    "settings.request_batching": "always",
    "settings.log_threads": 3,
    "settings.page_server_request_threads": 3,
}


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


def exhaust_disk_budget(cluster: Cluster, monitor: LoadMonitor, fault_log: FaultLog) -> None:
    """Stops tiering until the clients' writes are refused, and restarts the log leader and a page server then."""

    def count_refusals() -> int:
        paths = fault_log.machine.output_directory.glob("*-sessions-*.errors.json")
        return sum(path.read_text().count('"53100"') for path in paths)

    def wait_for_refusal() -> None:
        old_count = count_refusals()
        wait_until(lambda: count_refusals() >= old_count + REFUSAL_COUNT, "SQLSTATE 53100", REFUSAL_TIMEOUT_SECONDS)

    transcoder_names = cluster.get_node_names("transcoder")
    restarted_names = [wait_until(cluster.get_leader, "a log leader"), "pageserver-0"]
    faults = [Fault("kill", name) for name in transcoder_names + restarted_names]
    with fault_log.record_round([*faults, Fault("exhaust", "disk-budget")]):
        monitor.record_event("kill every transcoder")
        cluster.kill_node(*transcoder_names)
        wait_for_refusal()
        monitor.record_event(f"kill and restart {restarted_names}")
        cluster.kill_node(*restarted_names)
        cluster.restart_node(*restarted_names, is_waiting=False)
        wait_until(cluster.get_leader, "a log leader")
        wait_for_refusal()
        monitor.record_event("restart the transcoders")
        cluster.restart_node(*transcoder_names, is_waiting=False)
        monitor.wait_for_full_service()


def record_under_faults(
    cluster: Cluster, schedule: Schedule, load: Load, order_count: int, directory: Path, has_small_budget: bool = False
) -> duckdb.DuckDBPyConnection:
    """Returns the records. Fails with `TimeoutError` if service does not return."""
    with create_network(cluster) as network:
        create_tables(cluster, order_count)
        fault_log = FaultLog(cluster, create_machine(0, directory))
        with fault_log.record_stalls(), record_load(cluster, fault_log.machine, load) as recorder:
            monitor = LoadMonitor(cluster, recorder)
            injector = Injector(cluster, monitor, network, schedule.seed)
            monitor.wait_for_full_service()
            for faults in injector.generate_rounds(schedule):
                with fault_log.record_round(faults):
                    injector.run_round(faults)
            if has_small_budget:
                exhaust_disk_budget(cluster, monitor, fault_log)
            print(injector.fast_paths.format_counts())
            wait_until(
                lambda: len(list(directory.glob("*.snapshots.json"))) == len(READERS),
                "a snapshot from every reader",
                RECOVERY_TIMEOUT_SECONDS,
            )
        record_final_state(cluster, directory)
    records = load_records(directory, cluster.get_max_staleness_seconds(), clock_skew_ms=0)
    records.execute(f"SET VARIABLE retention = {cluster.get_config()['settings']['retention_seconds'] * 10**6}")
    return records
