"""What runs beside the transactions: the lag sampler and the analysts."""

import itertools
import threading
import time
from dataclasses import dataclass

from harness import Cluster, Engine
from harness.workload import INVARIANTS, REPORTS

SAMPLE_INTERVAL_SECONDS = 1


@dataclass(frozen=True)
class LagSample:
    unix_seconds: float
    lag_seconds: float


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


def run_analyst(cluster: Cluster, stop_event: threading.Event, engine: Engine) -> list[float]:
    """Alternates reports and invariants until `stop_event` is set, and returns each query's duration in seconds."""
    durations = []
    for statement in itertools.chain.from_iterable(zip(itertools.cycle(REPORTS), itertools.cycle(INVARIANTS))):
        if stop_event.is_set():
            break
        start_time = time.monotonic()
        rows = cluster.query(statement, engine)
        durations.append(time.monotonic() - start_time)
        if statement in INVARIANTS and rows != [(0,)]:
            raise AssertionError(f"{engine} returned {rows}, expected 0, for:\n{statement}")
    return durations
