"""Records an order workload at a high rate while nodes fail, and checks the record against the promises."""

import argparse
import math
import os
import random
import shutil
import tempfile
import time
from pathlib import Path

from faults.injector import KINDS, ROLES, create_schedule
from faults.runner import CLUSTER_OPTIONS
from harness import Cluster, wait_until
from harness.command import run_main
from stress.checker import check_records, load_records
from stress.local_run import STRESS_SETTINGS, record_under_faults
from stress.recorder import Load, create_machine, create_tables, record_final_state, record_load
from stress.snapshots import READERS

PROGRESS_INTERVAL_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("cargo xtask stress-test", description=__doc__)
    commands = parser.add_subparsers(required=True)
    local, prepare, record, check = (
        commands.add_parser(name, help=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        for name, description in {
            "local": "start a local cluster, inject faults under load, and check",
            "prepare": "replace the schema `stress` of a deployed cluster, and load its history",
            "record": "run the clients of one machine, while you inject and repair faults",
            "check": "read the final state, and check it with the records of all machines",
        }.items()
    )
    for command, action in ((local, run_local), (prepare, run_prepare), (record, run_record), (check, run_check)):
        command.set_defaults(action=action)
        if command is not local:
            command.add_argument("--config", type=Path, required=True, help="the configuration file of the cluster")
    for command, order_count in ((local, 100_000), (prepare, 2_000_000)):
        command.add_argument("--orders", type=int, default=order_count, help="in the history; 10 per customer")
    for command, defaults in ((local, (64, 1, 2000, 1)), (record, (400, max(1, (os.cpu_count() or 1) // 2), 0, 5))):
        command.add_argument("--connections", type=int, default=defaults[0], help="spread over all compute nodes")
        command.add_argument("--processes", type=int, default=defaults[1], help="that share the connections")
        command.add_argument("--rate", type=float, default=defaults[2], help="operations per second; 0: no limit")
        command.add_argument("--snapshot-interval", type=float, default=defaults[3], help="mean seconds per reader")
        command.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the keys and the faults")
    local.add_argument("--log-nodes", type=int, default=3, help="3 or 5")
    local.add_argument("--roles", nargs="*", choices=ROLES, default=ROLES[:3], help="to fail one at a time")
    local.add_argument("--kinds", nargs="*", choices=KINDS, default=KINDS, help="to inject one at a time")
    local.add_argument("--combinations", type=int, default=10, help="rounds of several random faults at once")
    local.add_argument("--time-limit", type=float, default=math.inf, help="seconds until the last round starts")
    record.add_argument("--machine", type=int, required=True, help="a number from 0, different on each machine")
    record.add_argument("--duration", type=int, default=120, help="seconds; repair every fault before they end")
    record.add_argument("--readers", nargs="*", choices=READERS, default=READERS, help="of whole snapshots")
    record.add_argument("--output", type=Path, required=True, help="the ZIP file to write")
    check.add_argument("--clock-skew-ms", type=float, default=500, help="the bound between two client machines")
    check.add_argument("records", type=Path, nargs="+", help="the output of `record` from every machine")
    return parser.parse_args()


def create_load(arguments: argparse.Namespace) -> Load:
    readers = getattr(arguments, "readers", READERS)
    return Load(
        arguments.connections, arguments.processes, arguments.rate, arguments.snapshot_interval, readers, arguments.seed
    )


def run_local(arguments: argparse.Namespace, directory: Path) -> None:
    print(f"Seed {arguments.seed}", flush=True)
    schedule = create_schedule(arguments)
    with Cluster.create(directory, STRESS_SETTINGS, log_nodes=arguments.log_nodes, **CLUSTER_OPTIONS) as cluster:
        records = record_under_faults(
            cluster, schedule, create_load(arguments), arguments.orders, directory / "records"
        )
    check_records(records)


def run_prepare(arguments: argparse.Namespace, directory: Path) -> None:
    create_tables(Cluster(directory, arguments.config), arguments.orders)


def run_record(arguments: argparse.Namespace, directory: Path) -> None:
    cluster, machine = Cluster(directory, arguments.config), create_machine(arguments.machine, directory)
    with record_load(cluster, machine, create_load(arguments)) as recorder:
        # The client processes can take longer to start than the whole duration.
        wait_until(lambda: sum(recorder.count_commits()), "the first commit")
        start_time, previous_count = time.monotonic(), 0
        while (elapsed := time.monotonic() - start_time) < arguments.duration:
            time.sleep(interval := min(PROGRESS_INTERVAL_SECONDS, arguments.duration - elapsed))
            commit_count = sum(recorder.count_commits())
            print(f"{elapsed + interval:.0f} s: {(commit_count - previous_count) / interval:.0f} writes/s", flush=True)
            previous_count = commit_count
    archive_path = shutil.make_archive(f"{arguments.output}.partial", "zip", directory)
    Path(archive_path).replace(arguments.output)


def run_check(arguments: argparse.Namespace, directory: Path) -> None:
    for path in arguments.records:
        shutil.unpack_archive(path, directory, "zip")
    cluster = Cluster(directory, arguments.config)
    record_final_state(cluster, directory)
    check_records(load_records(directory, cluster.get_max_staleness_seconds(), arguments.clock_skew_ms))


def run_stress_test() -> None:
    arguments = parse_arguments()
    directory = Path(tempfile.mkdtemp(prefix="waterline-stress-"))
    print(f"After a failure, the records stay in {directory}", flush=True)
    arguments.action(arguments, directory)
    shutil.rmtree(directory)


if __name__ == "__main__":
    run_main(run_stress_test)
