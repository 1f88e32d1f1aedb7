"""Holds one rate for an hour, and prints each role's memory, disk and file counts and the latency by quarter."""

import argparse
import itertools
import statistics
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil

from bench.measurement import HOT_SCRIPT_NAMES, Measurement, measure_cluster
from bench.options import add_load_arguments, build_load_options
from harness import Cluster, workload
from harness.command import run_main
from harness.live_files import read_live_files

SAMPLE_COUNT = 120
PART_COUNT = 4
# The unit of st_blocks. The column cache has sparse files, whose length overstates them.
BLOCK_BYTES = 512
# The defaults would take longer than the run to fill the disks and to expire files.
SETTINGS = (
    "log.disk_budget=1GiB",
    "pageserver.disk_budget=1GiB",
    "settings.retention_seconds=120",
    "settings.max_scan_seconds=120",
    'settings.resident_tables=["customers", "products"]',
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-soak", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_load_arguments(parser)
    parser.add_argument("--set", action="append", default=[], help="as for `waterline local start`")
    parser.set_defaults(rate=20_000, duration=3600, clients=512)
    return parser.parse_args()


def sample_resources(cluster: Cluster) -> Counter[str]:
    """Sums over the nodes of each role. Memory is anonymous memory, and includes that of child processes."""
    sample: Counter[str] = Counter()
    for node in cluster.get_status()["nodes"]:
        role, parent = node["role"], psutil.Process(node["pid"])
        for process in (parent, *parent.children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                memory = process.memory_info()
                sample[f"{role} memory MiB"] += (memory.rss - memory.shared) >> 20
                sample[f"{role} file descriptors"] += process.num_fds()
        files = read_live_files(cluster.directory / node["name"], Path.stat, "**/*").values()
        sample[f"{role} files"] += len(files)
        sample[f"{role} disk MiB"] += sum(file.st_blocks * BLOCK_BYTES for file in files) >> 20
    return sample


def sample_until_stopped(cluster: Cluster, stop_event: threading.Event, interval_seconds: float) -> list[Counter[str]]:
    samples = []
    while not stop_event.wait(interval_seconds):
        samples.append(sample_resources(cluster))
    return samples


def print_parts(samples: list[Counter[str]], measurement: Measurement) -> None:
    def print_row(label: str, values: list[float]) -> None:
        print(f"  {label:<32}" + "".join(f"{value:12,.0f}" for value in values))

    bounds = [len(samples) * index // PART_COUNT for index in range(PART_COUNT + 1)]
    print("Medians by quarter:")
    for name in sorted(samples[0]):
        values = [sample[name] for sample in samples]
        print_row(name, [statistics.median(values[start:end]) for start, end in itertools.pairwise(bounds)])
    histogram, part_seconds = measurement.transactions, measurement.options.duration_seconds // PART_COUNT
    start_seconds = (histogram.start_unix_second + index * part_seconds for index in range(PART_COUNT))
    parts = [histogram.select_seconds(start, start + part_seconds) for start in start_seconds]
    print_row("transactions/s", [part.compute_rate() for part in parts])
    for rank in (50, 99):
        print_row(f"hot p{rank} ms", [part.compute_percentile_ms(rank, HOT_SCRIPT_NAMES) for part in parts])


def run_benchmark() -> None:
    arguments = parse_arguments()
    options, stop_event = build_load_options(arguments), threading.Event()
    with (
        tempfile.TemporaryDirectory(prefix="waterline-soak-") as directory,
        Cluster.create(Path(directory), [*SETTINGS, *arguments.set], object_store_latency_ms=30) as cluster,
        ThreadPoolExecutor(1) as executor,
    ):
        workload.load_history(cluster, options.order_count)
        cluster.tier(evict=True)
        sampler = executor.submit(sample_until_stopped, cluster, stop_event, options.duration_seconds / SAMPLE_COUNT)
        try:
            measurement = measure_cluster(cluster, options, 0)
        finally:
            stop_event.set()
        print(measurement.format_details())
        print_parts(sampler.result(), measurement)
        workload.check_final_state(cluster)


run_main(run_benchmark)
