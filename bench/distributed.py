"""Drives a cluster from several machines, whose clocks must agree.

Run `load` on each client machine, `analyze` on any for analysts, and `observe` once, all with the same --start-time,
then `report` on their files. On a computed history, `check` then compares the rows with what the clients asked for.
"""

import argparse
import dataclasses
import gzip
import pickle
import time
from dataclasses import dataclass, field
from pathlib import Path

from bench.histogram import Histogram
from bench.histories import open_history
from bench.measurement import Measurement, Usage, get_cluster_usage, subtract_usage
from bench.monitor import Observations, observe_cluster, run_analysts
from bench.options import add_load_arguments, add_report_argument, build_load_options
from bench.plots import plot_measurements
from harness import Cluster, workload
from harness.command import run_main
from harness.workload import ClientLog, LoadOptions, PgbenchRun

USAGE_INTERVAL_SECONDS = 5
# A failover aborts transactions with 40001. Their latency includes the retries.
RETRY_ARGUMENTS = ("--max-tries=10",)


@dataclass
class LoadRecord:
    options: LoadOptions
    histogram: Histogram
    errors: list[str]
    # Empty if a transaction failed.
    client_logs: list[ClientLog]


@dataclass
class ObserverRecord:
    start_unix_second: int
    old_row_counts: dict[str, int]
    new_row_counts: dict[str, int] = field(default_factory=dict)
    observations: Observations = field(default_factory=Observations)
    # By seconds since the start. There is none while a node is down.
    usages: dict[int, Usage] = field(default_factory=dict)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("cargo xtask bench-distributed", description=__doc__)
    commands = parser.add_subparsers(required=True)
    load = commands.add_parser("load", help="run pgbench against some compute nodes of a loaded cluster")
    add_load_arguments(load)
    load.add_argument("--computes", type=int, nargs="+", required=True, help="indexes of the compute nodes")
    load.set_defaults(run=run_load)
    observe = commands.add_parser("observe", help="record lag and CPU time, and check the result")
    observe.add_argument("--duration", type=int, required=True, help="seconds until every load has ended")
    observe.set_defaults(run=run_observer)
    analyze = commands.add_parser("analyze", help="run reports and invariants")
    analyze.add_argument("--duration", type=int, required=True, help="seconds in which queries start")
    analyze.add_argument(
        "--analysts", type=int, required=True, help="clients, half each on DuckDB and the query server"
    )
    analyze.set_defaults(run=run_analysis)
    check = commands.add_parser("check", help="check a computed history against the files of any loads")
    check.add_argument("files", type=Path, nargs="+", help="written by load; trusted like code")
    check.set_defaults(run=check_client_logs)
    for command in (observe, analyze):
        add_report_argument(command)
    for command in (load, observe, analyze, check):
        command.add_argument("--config", type=Path, required=True, help="the configuration file of the cluster")
    for command in (load, observe, analyze):
        command.add_argument("--start-time", type=int, required=True, help="in seconds since 1970")
        command.add_argument("--output", type=Path, required=True, help="the file to write")
    report = commands.add_parser("report", help="combine the files of one run")
    report.add_argument("files", type=Path, nargs="+", help="written by the other commands; trusted like code")
    report.add_argument("--seconds", type=int, nargs=2, required=True, help="the interval to report, from the start")
    report.add_argument("--plot", type=Path, metavar="FILE", help="write a PNG or SVG of rate, latency and lag")
    report.set_defaults(run=print_report)
    return parser.parse_args()


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def write_record(record: LoadRecord | ObserverRecord | Observations, path: Path) -> None:
    path.write_bytes(gzip.compress(pickle.dumps(record), compresslevel=6))


def run_load(arguments: argparse.Namespace) -> None:
    cluster = Cluster(arguments.config.parent, arguments.config)
    options = dataclasses.replace(build_load_options(arguments, open_history(cluster)), extra_arguments=RETRY_ARGUMENTS)
    endpoints = [cluster.get_postgres_environment(index) for index in arguments.computes]
    sleep_until(arguments.start_time)
    with PgbenchRun(endpoints, options) as run:
        errors = run.wait_for_errors()
        histogram = Histogram.from_log(run.read_transactions(), list(workload.MIXES[options.mix]))
        client_logs = [] if errors else run.read_client_logs()
    write_record(LoadRecord(options, histogram, errors, client_logs), arguments.output)


def run_observer(arguments: argparse.Namespace) -> None:
    cluster = Cluster(arguments.config.parent, arguments.config)
    history = open_history(cluster, arguments.whole_reports)
    record = ObserverRecord(arguments.start_time, history.count_rows())
    if time.time() > arguments.start_time:
        raise ValueError(f"--start-time {arguments.start_time} passed before the rows were counted")
    with observe_cluster(history, 0, arguments.duration) as record.observations:
        for second in range(0, arguments.duration + 1, USAGE_INTERVAL_SECONDS):
            # A request to a silent node takes several intervals.
            if time.time() > arguments.start_time + second + 1:
                continue
            sleep_until(arguments.start_time + second)
            try:
                record.usages[second] = get_cluster_usage(cluster)
            except OSError as error:
                print(f"  {second:4} s  no CPU time: {error}", flush=True)
    record.new_row_counts = history.count_rows()
    write_record(record, arguments.output)
    history.check_final_state()


def run_analysis(arguments: argparse.Namespace) -> None:
    history = open_history(Cluster(arguments.config.parent, arguments.config), arguments.whole_reports)
    sleep_until(arguments.start_time)
    with run_analysts(history, arguments.analysts) as query_durations:
        sleep_until(arguments.start_time + arguments.duration)
    write_record(Observations(query_durations=query_durations), arguments.output)


def read_records(paths: list[Path]) -> list[object]:
    return [pickle.loads(gzip.decompress(path.read_bytes())) for path in paths]


def check_client_logs(arguments: argparse.Namespace) -> None:
    history = open_history(Cluster(arguments.config.parent, arguments.config))
    for path, record in zip(arguments.files, read_records(arguments.files), strict=True):
        if not isinstance(record, LoadRecord) or record.errors:
            raise ValueError(f"{path} is not the file of a load without errors")
        history.client_logs += record.client_logs
    history.check_final_state()


def print_report(arguments: argparse.Namespace) -> None:
    records = read_records(arguments.files)
    loads = [record for record in records if isinstance(record, LoadRecord)]
    [observer] = [record for record in records if isinstance(record, ObserverRecord)]
    for analysis in (record for record in records if isinstance(record, Observations)):
        observer.observations.query_durations += analysis.query_durations
    histogram = Histogram.merge([load.histogram for load in loads])
    rate = sum(load.options.rate or 0 for load in loads) or None
    options = dataclasses.replace(
        loads[0].options, client_count=sum(load.options.client_count for load in loads), rate=rate
    )
    if arguments.plot:
        plot_measurements([Measurement("waterline", options, histogram, {}, observer.observations)], arguments.plot)
    old_usage, usage = (observer.usages.get(second) for second in arguments.seconds)
    start_time, end_time = (observer.start_unix_second + second for second in arguments.seconds)
    measurement = Measurement(
        "waterline",
        options,
        histogram.select_seconds(start_time, end_time),
        subtract_usage(usage, old_usage) if usage and old_usage else {},
        observer.observations.select_seconds(start_time, end_time),
    )
    # A difference between the machines' clocks shortens a pause in the merged histogram.
    pauses = (load.histogram.select_seconds(start_time, end_time).compute_longest_pause_seconds() for load in loads)
    print(measurement.format_details(max(pauses)))
    print(
        options.add_label(f"{measurement.compute_rate():.0f} transactions/s, p99 {measurement.compute_p99_ms():.2f} ms")
    )
    if errors := [error for load in loads for error in load.errors]:
        raise AssertionError(f"{len(errors)} pgbench runs failed, such as {errors[0]}")
    workload.compare_row_counts(observer.old_row_counts, observer.new_row_counts, histogram.count_by_script())


def run_command() -> None:
    arguments = parse_arguments()
    arguments.run(arguments)


run_main(run_command)
