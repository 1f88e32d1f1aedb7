"""Transaction latencies by second and script, compact enough to collect from many machines."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

import numpy
import pyarrow

from harness.workload import SCRIPT_NAMES

MIN_LATENCY_MS = 0.05
# Each bucket is this much wider than the last. The last one starts at about ten minutes.
BUCKET_RATIO = 1.01
BUCKET_COUNT = 1640
TICKS_PER_SECOND = 100


@dataclass(frozen=True)
class Histogram:
    """Transactions count in the second in which they ended."""

    start_unix_second: int
    # By second, script and bucket.
    latency_counts: Any
    # By second and tick.
    tick_counts: Any

    @classmethod
    def create_empty(cls, start_unix_second: int, end_unix_second: int) -> Self:
        duration = end_unix_second - start_unix_second
        latency_counts = numpy.zeros((duration, len(SCRIPT_NAMES), BUCKET_COUNT), numpy.int32)
        return cls(start_unix_second, latency_counts, numpy.zeros((duration, TICKS_PER_SECOND), numpy.int32))

    @classmethod
    def from_log(cls, transactions: pyarrow.Table, script_names: Sequence[str]) -> Self:
        """In an open-loop run, pgbench measures from each transaction's scheduled start."""
        columns = {name: transactions[name].to_numpy() for name in transactions.column_names}
        histogram = cls.create_empty(int(columns["end_seconds"].min()), int(columns["end_seconds"].max()) + 1)
        seconds = columns["end_seconds"] - histogram.start_unix_second
        scripts = numpy.array([SCRIPT_NAMES.index(name) for name in script_names])[columns["script_index"]]
        ratios = numpy.maximum(columns["latency_us"] / 1000 / MIN_LATENCY_MS, 1)
        buckets = numpy.minimum(numpy.ceil(numpy.log(ratios) / numpy.log(BUCKET_RATIO)), BUCKET_COUNT - 1)
        numpy.add.at(histogram.latency_counts, (seconds, scripts, buckets.astype(int)), 1)
        numpy.add.at(histogram.tick_counts, (seconds, columns["end_microseconds"] * TICKS_PER_SECOND // 1_000_000), 1)
        return histogram

    @classmethod
    def merge(cls, parts: Sequence[Self]) -> Self:
        start_second = min(part.start_unix_second for part in parts)
        merged = cls.create_empty(start_second, max(part.get_end_unix_second() for part in parts))
        for part in parts:
            target = merged.select_seconds(part.start_unix_second, part.get_end_unix_second())
            target.latency_counts[:] += part.latency_counts
            target.tick_counts[:] += part.tick_counts
        return merged

    def __len__(self) -> int:
        return int(self.tick_counts.sum())

    def get_end_unix_second(self) -> int:
        return self.start_unix_second + len(self.tick_counts)

    def select_seconds(self, start_unix_second: int, end_unix_second: int) -> Self:
        """Returns a view."""
        start, end = (max(0, second - self.start_unix_second) for second in (start_unix_second, end_unix_second))
        return type(self)(self.start_unix_second + start, self.latency_counts[start:end], self.tick_counts[start:end])

    def count_by_script(self) -> dict[str, int]:
        counts = zip(SCRIPT_NAMES, self.latency_counts.sum(axis=(0, 2)), strict=True)
        return {name: int(count) for name, count in counts if count}

    def compute_percentile_ms(self, rank: float, script_names: Sequence[str] = SCRIPT_NAMES) -> float:
        """Rounds up to a bucket's bound. Returns NaN if there is no such transaction."""
        counts = self.latency_counts.sum(axis=0)[[SCRIPT_NAMES.index(name) for name in script_names]].sum(axis=0)
        bucket = numpy.searchsorted(counts.cumsum(), counts.sum() * rank / 100)
        return float(MIN_LATENCY_MS * BUCKET_RATIO**bucket) if counts.any() else numpy.nan

    def compute_rate(self) -> float:
        busy_ticks = numpy.flatnonzero(self.tick_counts)
        return float(len(self) * TICKS_PER_SECOND / (busy_ticks[-1] - busy_ticks[0] + 1))

    def compute_longest_pause_seconds(self) -> float:
        """Returns the longest time in which no transaction ended."""
        return float((numpy.diff(numpy.flatnonzero(self.tick_counts)).max(initial=1) - 1) / TICKS_PER_SECOND)
