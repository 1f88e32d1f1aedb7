"""Throughput, latency and analytics lag over time."""

from pathlib import Path

from matplotlib.figure import Figure

from bench.measurement import Measurement

SYSTEM_COLORS = {"waterline": "tab:blue", "peer": "tab:orange"}


def plot_measurements(measurements: list[Measurement], path: Path) -> None:
    """Draws one line per run, with one point per whole second."""
    figure = Figure(figsize=(8, 7), layout="constrained")
    rate_axes, latency_axes, lag_axes = figure.subplots(3, sharex=True)
    lag_axes.set_visible(any(measurement.observations.lag_samples for measurement in measurements))
    for index, measurement in enumerate(measurements):
        histogram, samples = measurement.transactions, measurement.observations.lag_samples
        seconds = range(histogram.start_unix_second, histogram.get_end_unix_second() - 1)
        groups = [histogram.select_seconds(second, second + 1) for second in seconds]
        color = SYSTEM_COLORS[measurement.system]
        is_first_run = all(earlier.system != measurement.system for earlier in measurements[:index])
        rate_axes.plot(
            [len(group) for group in groups], color=color, label=measurement.system if is_first_run else None
        )
        latency_axes.plot([group.compute_percentile_ms(99) for group in groups], color=color)
        lag_times = [sample.unix_seconds - histogram.start_unix_second for sample in samples]
        lag_axes.plot(lag_times, [sample.lag_seconds for sample in samples], color=color)

    options = measurements[0].options
    load = f"up to {options.rate:,}/s offered" if options.rate else "closed loop"
    title = f"{options.mix} mix, {options.form} form, {options.client_count} clients, {load}\n{options.history_label}"
    rate_axes.set_title(title.strip())
    rate_axes.set(ylabel="transactions/s", ylim=(0, None))
    rate_axes.legend()
    latency_axes.set(ylabel="p99 latency (ms)", yscale="log")
    latency_axes.tick_params(labelbottom=True)
    lag_axes.set(ylabel="analytics lag (s)", xlabel="seconds", ylim=(0, None))
    for axes in figure.axes:
        axes.grid(alpha=0.3)
    figure.savefig(path, dpi=110, bbox_inches="tight")
