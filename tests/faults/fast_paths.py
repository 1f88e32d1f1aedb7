"""Counts the uses of each fast path on the healthy compute nodes while a fault is in force."""

import re
from collections import Counter
from collections.abc import Sequence, Set

from harness import Cluster, wait_until

# The values of `path` in `waterline_client_fast_paths_total`.
FAST_PATHS = (
    *("cached_read_commit", "statement_validation", "hand_over_commit", "read_with_position"),
    *("increment_commit", "lock_free_commit", "reserved_insert_commit"),
    *("background_checks", "background_locks", "lock_batch", "intent", "range_batch", "column_scan", "parallel_scan"),
)
METRIC_PATTERN = r'waterline_client_fast_paths_total\{.*path="(\w+)".*|waterline_transport_(\w+_writes)_total.*'


class FastPathMeter:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.counts: Counter[str] = Counter()
        self.last_readings: dict[str, Counter[str]] = {}

    def read_counters(self, node_name: str) -> Counter[str]:
        samples = self.cluster.get_metrics(node_name).items()
        matches = ((re.fullmatch(METRIC_PATTERN, name), value) for name, value in samples)
        return Counter({match[1] or match[2]: int(value) for match, value in matches if match})

    def start_interval(self, faulty_names: Set[str]) -> None:
        names = set(self.cluster.get_node_names("compute")) - faulty_names
        self.last_readings = {name: self.read_counters(name) for name in names}

    def update_counts(self) -> Counter[str]:
        """Adds the uses since the last reading of the interval, and returns the counts of all intervals."""
        for name, last_reading in self.last_readings.items():
            self.last_readings[name] = self.read_counters(name)
            self.counts += self.last_readings[name] - last_reading
        return self.counts

    def wait_for_paths(self, paths: Sequence[str], timeout_seconds: float) -> None:
        for path in paths:

            def has_run(path: str = path) -> int:
                return self.counts[path] or self.update_counts()[path]

            wait_until(has_run, f"a use of the fast path {path}", timeout_seconds)

    def format_counts(self) -> str:
        return f"fast paths during faults: {dict(sorted(self.counts.items()))}"
