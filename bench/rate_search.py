"""Finds the highest open-loop rate at which the hot transactions keep a p99."""

import dataclasses
from collections.abc import Callable

from bench.measurement import Measurement
from harness.workload import LoadOptions

# Fractions of the closed-loop rate, from the lowest that is tried.
MIN_FRACTION = 0.2
BISECTION_COUNT = 4


def find_highest_rate(
    measure: Callable[[LoadOptions], Measurement], options: LoadOptions, max_p99_ms: float
) -> Measurement:
    """Bisects below the closed-loop rate. Returns the run at the lowest rate tried if none keeps the p99."""

    def measure_rate(rate: float | None) -> Measurement:
        run = measure(dataclasses.replace(options, rate=None if rate is None else int(rate)))
        loop = "closed loop" if rate is None else f"{rate:.0f} offered"
        print(f"  {run.system}, {loop}: {run.compute_rate():.0f}/s, hot p99 {run.compute_hot_p99_ms():.1f} ms")
        return run

    failed_rate = measure_rate(None).compute_rate()
    passed_rate, best_run = MIN_FRACTION * failed_rate, None
    for _ in range(BISECTION_COUNT):
        rate = (passed_rate + failed_rate) / 2
        run = measure_rate(rate)
        if run.compute_hot_p99_ms() <= max_p99_ms:
            passed_rate, best_run = rate, run
        else:
            failed_rate = rate
    return best_run or run
