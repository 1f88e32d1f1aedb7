"""Compares the bytes that Waterline and the peer write to a block device for each transaction of the standard mix.

The device's counter includes the object store, the file system's journal and the padding of synchronous writes. Nothing
else may write to that device meanwhile.
"""

import os
import tempfile
from collections.abc import Callable
from pathlib import Path

import psycopg

from bench.cold_tier.common import format_samples
from bench.histories import History
from bench.measurement import Measurement, measure_cluster
from bench.peer import NODE_ROLES, Peer, start_peer
from harness import Cluster, CommandError, wait_until
from harness.cluster import run_process
from harness.workload import LoadOptions

SECTOR_BYTES = 512
# What the roles ask to be written, without padding.
COUNTERS = {
    "layers": "waterline_pageserver_layer_written_bytes_total",
    "folds": "waterline_fold_written_bytes_total",
    "compaction": "waterline_compaction_written_bytes_total",
    "manifest": "waterline_manifest_written_bytes_total",
}


def count_device_bytes(directory: Path) -> int:
    """Flushes the file system of `directory`, and returns the bytes written to its device since it was attached."""
    run_process("sync", "--file-system", directory)
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not path.exists():
        raise CommandError(f"{directory} is not on a block device")
    return int(path.read_text().split()[6]) * SECTOR_BYTES


def sum_counters(cluster: Cluster) -> dict[str, float]:
    metrics = [cluster.get_metrics(node_name) for node_name in cluster.get_node_names()]
    return {label: sum(node.get(name, 0) for node in metrics) for label, name in COUNTERS.items()}


def run_checkpoints(peer: Peer) -> None:
    """Makes each server write its dirty pages. A standby first has to replay the primary's checkpoint."""

    def execute(node_index: int, sql: str) -> int:
        with psycopg.connect(host="127.0.0.1", port=peer.port + node_index, user="postgres") as connection:
            return connection.execute(sql).rowcount

    execute(0, "CHECKPOINT")
    lag_query = "SELECT FROM pg_stat_replication WHERE sync_state = 'quorum' AND replay_lsn < pg_current_wal_lsn()"
    wait_until(lambda: execute(0, lag_query) == 0, "the standbys")
    for node_index in range(1, len(NODE_ROLES)):
        execute(node_index, "CHECKPOINT")


def measure_device_bytes(
    directory: Path, run_load: Callable[[], Measurement], finish_writes: Callable[[], object]
) -> tuple[float, Measurement]:
    old_bytes = count_device_bytes(directory)
    measurement = run_load()
    finish_writes()
    return (count_device_bytes(directory) - old_bytes) / len(measurement.transactions), measurement


def compare_written_bytes(cluster: Cluster, options: LoadOptions, run_count: int) -> None:
    def finish_compaction() -> None:
        cluster.run_command("tier", "--compact")

    ratios = []
    with tempfile.TemporaryDirectory(dir=cluster.directory.parent) as peer_directory:
        Path(peer_directory).chmod(0o711)
        with start_peer(Path(peer_directory), options.order_count) as peer:
            finish_compaction()
            run_checkpoints(peer)
            for _ in range(run_count):
                old_counters = sum_counters(cluster)
                own_bytes, own_run = measure_device_bytes(
                    cluster.directory,
                    lambda: measure_cluster(History(cluster), options, analyst_count=0),
                    finish_compaction,
                )
                parts = ", ".join(
                    f"{label} {(value - old_counters[label]) / len(own_run.transactions):.0f}"
                    for label, value in sum_counters(cluster).items()
                )
                print(f"Waterline: {own_bytes:.0f} bytes at {own_run.compute_rate():.0f}/s ({parts})", flush=True)
                peer_bytes, peer_run = measure_device_bytes(
                    cluster.directory, lambda: peer.measure(options), lambda: run_checkpoints(peer)
                )
                print(f"Peer: {peer_bytes:.0f} bytes at {peer_run.compute_rate():.0f}/s", flush=True)
                ratios.append(own_bytes / peer_bytes)
    print(f"Ratio: {format_samples(ratios)}")
