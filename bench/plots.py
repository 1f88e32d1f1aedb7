"""Throughput, latency and analytics lag over time."""

from pathlib import Path

import numpy
from matplotlib.figure import Figure

from bench.measurement import Measurement

SYSTEM_COLORS = {"waterline": "tab:blue", "peer": "tab:orange"}


def plot_measurements(measurements: list[Measurement], path: Path) -> None:
    """Draws one line per run, with one point per whole second."""
    figure = Figure(figsize=(8, 7), layout="constrained")
    rate_axes, latency_axes, lag_axes = figure.subplots(3, sharex=True)
    for index, measurement in enumerate(measurements):
        end_times = measurement.get_end_times()
        seconds = (end_times - end_times.min()).astype(int)
        counts = numpy.bincount(seconds)[:-1]
        groups = numpy.split(measurement.get_latencies_ms()[seconds.argsort()], counts.cumsum())[:-1]
        color = SYSTEM_COLORS[measurement.system]
        is_first_run = all(earlier.system != measurement.system for earlier in measurements[:index])
        rate_axes.plot(counts, color=color, label=measurement.system if is_first_run else None)
        latency_axes.plot([numpy.percentile(group, 99) if len(group) else numpy.nan for group in groups], color=color)
        lag_times = [sample.unix_seconds - end_times.min() for sample in measurement.lag_samples]
        lag_axes.plot(lag_times, [sample.lag_seconds for sample in measurement.lag_samples], color=color)

    options = measurements[0].options
    load = f"{options.rate:,}/s offered" if options.rate else "closed loop"
    rate_axes.set_title(f"{options.mix} mix, {options.form} form, {options.client_count} clients, {load}")
    rate_axes.set(ylabel="transactions/s", ylim=(0, None))
    rate_axes.legend()
    latency_axes.set(ylabel="p99 latency (ms)", yscale="log")
    lag_axes.set(ylabel="analytics lag (s)", xlabel="seconds", ylim=(0, None))
    for axes in figure.axes:
        axes.grid(alpha=0.3)
    figure.savefig(path, dpi=110)
