"""A load that outlasts restarts of compute nodes. pgbench never reconnects, so it is started again and again."""

import dataclasses
import re
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

from bench.histogram import Histogram
from harness import workload
from harness.workload import LoadOptions, PgbenchRun

# The groups of clients reconnect at different times.
GROUP_COUNT = 4
# What pgbench prints when a stopping node closes its idle sessions. The row counts show whether that lost anything.
SHUTDOWN_MESSAGE = re.compile(r"idle-session timeout|backend died|server closed the connection|Run was aborted")


def merge_endpoints(endpoints: Sequence[Mapping[str, str]]) -> dict[str, str]:
    """Returns libpq variables with which each connection goes to a random node that accepts it."""
    lists = {name: ",".join(endpoint[name] for endpoint in endpoints) for name in ("PGHOST", "PGPORT")}
    return {**endpoints[0], **lists, "PGLOADBALANCEHOSTS": "random"}


def list_unexpected_errors(run: PgbenchRun) -> list[str]:
    run.wait_for_errors()
    lines = run.get_output_path(0).read_text().splitlines()
    is_error = re.compile(r"pgbench: error|number of failed transactions: [^0]").match
    return [line for line in lines if is_error(line) and not SHUTDOWN_MESSAGE.search(line)]


def run_reconnecting_load(
    endpoints: Sequence[Mapping[str, str]], options: LoadOptions, interval_seconds: int
) -> tuple[Histogram, list[str]]:
    """Returns the acknowledged transactions and the errors."""
    end_time = time.monotonic() + options.duration_seconds
    histograms: list[Histogram] = []
    errors: list[str] = []

    def record_run(run: PgbenchRun) -> None:
        with run:
            histograms.append(Histogram.from_log(run.read_transactions(), list(workload.MIXES[options.mix])))

    def run_group(group_index: int) -> None:
        seconds = max(1, interval_seconds * (group_index + 1) // GROUP_COUNT)
        with ThreadPoolExecutor(1) as log_reader:
            while (remaining_seconds := round(end_time - time.monotonic())) > 1:
                group_options = dataclasses.replace(
                    options,
                    duration_seconds=min(seconds, remaining_seconds),
                    client_count=options.client_count // GROUP_COUNT,
                    rate=options.rate and options.rate // GROUP_COUNT,
                )
                run = PgbenchRun([merge_endpoints(endpoints)], group_options)
                errors.extend(list_unexpected_errors(run))
                log_reader.submit(record_run, run)
                seconds = interval_seconds

    with ThreadPoolExecutor(GROUP_COUNT) as executor:
        list(executor.map(run_group, range(GROUP_COUNT)))
    return Histogram.merge(histograms), errors
