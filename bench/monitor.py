"""What runs beside the transactions: the lag sampler and the analysts."""

import itertools
import math
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field

import adbc_driver_manager
import duckdb
import numpy

from bench.histories import History
from harness import Cluster, Engine

SAMPLE_INTERVAL_SECONDS = 1


@dataclass(frozen=True)
class LagSample:
    unix_seconds: float
    lag_seconds: float


@dataclass
class Observations:
    lag_samples: list[LagSample] = field(default_factory=list)
    # NaN stands for a query that failed.
    query_durations: list[float] = field(default_factory=list)

    def select_seconds(self, start_unix_second: int, end_unix_second: int) -> "Observations":
        samples = [sample for sample in self.lag_samples if start_unix_second <= sample.unix_seconds < end_unix_second]
        return Observations(samples, self.query_durations)

    def format_lines(self) -> Iterator[str]:
        if lags := [sample.lag_seconds for sample in self.lag_samples]:
            median, p99, maximum = numpy.percentile(lags, [50, 99, 100])
            yield f"  analytics lag: median {median:.1f} s, p99 {p99:.1f} s, maximum {maximum:.1f} s"
        if durations := self.query_durations:
            failure_count, median = numpy.isnan(durations).sum(), numpy.nanmedian(durations)
            yield f"  analyst queries: {len(durations)}, of which {failure_count} failed; median {median:.2f} s"


@contextmanager
def observe_cluster(history: History, analyst_count: int, duration_seconds: int) -> Iterator[Observations]:
    """Runs the sampler and the analysts during the block. The value is filled at its end."""
    observations, stop_event = Observations(), threading.Event()
    with ThreadPoolExecutor(1) as executor, run_analysts(history, analyst_count) as observations.query_durations:
        sampler = executor.submit(sample_lag, history.cluster, stop_event, max(2, duration_seconds // 10))
        try:
            yield observations
        finally:
            stop_event.set()
    observations.lag_samples = sampler.result()


@contextmanager
def run_analysts(history: History, analyst_count: int) -> Iterator[list[float]]:
    """Runs the analysts during the block. The value receives their queries' durations at its end."""
    durations: list[float] = []
    stop_event = threading.Event()
    with ThreadPoolExecutor(max(1, analyst_count)) as executor:
        engines = itertools.islice(itertools.cycle(history.list_analyst_engines()), analyst_count)
        analysts = [executor.submit(run_analyst, history, stop_event, engine) for engine in engines]
        try:
            yield durations
        finally:
            stop_event.set()
    durations += (duration for analyst in analysts for duration in analyst.result())


def sample_lag(cluster: Cluster, stop_event: threading.Event, progress_interval_seconds: int) -> list[LagSample]:
    """Samples the analytics lag until `stop_event` is set, and prints progress."""
    samples = []
    start_time = previous_time = time.time()
    previous_lsn = cluster.get_status()["commit_lsn"]
    while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
        status, now = cluster.get_status(), time.time()
        if status["analytics_lag_seconds"] is None or status["commit_lsn"] is None:
            continue
        samples.append(LagSample(now, status["analytics_lag_seconds"]))
        if now - previous_time >= progress_interval_seconds:
            record_rate = (status["commit_lsn"] - previous_lsn) / (now - previous_time)
            print(
                f"  {now - start_time:4.0f} s  {record_rate:8,.0f} log records/s  commit LSN {status['commit_lsn']:,}"
                f"  watermark {status['watermark_lsn']:,}  lag {status['analytics_lag_seconds']:.1f} s",
                flush=True,
            )
            previous_time, previous_lsn = now, status["commit_lsn"]
    return samples


def run_analyst(history: History, stop_event: threading.Event, engine: Engine) -> list[float]:
    """Runs reports and invariants until `stop_event` is set, and returns each query's duration in seconds."""
    durations = []
    for statement, is_invariant in history.iter_analyst_statements():
        if stop_event.is_set():
            break
        start_time = time.monotonic()
        try:
            rows = history.cluster.query(statement, engine)
        except (duckdb.Error, adbc_driver_manager.Error, OSError) as error:
            print(f"  {engine} failed: {error}", flush=True)
            durations.append(math.nan)
            stop_event.wait(SAMPLE_INTERVAL_SECONDS)
            continue
        durations.append(time.monotonic() - start_time)
        if is_invariant and rows != [(0,)]:
            raise AssertionError(f"{engine} returned {rows}, expected 0, for:\n{statement}")
    return durations
