"""Kills, pauses, cuts off and restarts nodes under load, and checks what clients saw against the promises."""

import argparse
import math
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

from faults.history import History
from faults.injector import KINDS, ROLES, create_schedule
from faults.recorder import record_history
from faults.runner import CLUSTER_OPTIONS, CLUSTER_SETTINGS, run_schedule, summarize_history
from harness import Cluster
from harness.command import run_main


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask fault-test", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the faults and the transfers")
    parser.add_argument("--log-nodes", type=int, nargs="+", default=[3, 5], help="one run for each count")
    parser.add_argument("--roles", nargs="*", choices=ROLES, default=ROLES, help="to fail one at a time")
    parser.add_argument("--kinds", nargs="*", choices=KINDS, default=KINDS, help="to inject one at a time")
    parser.add_argument("--combinations", type=int, default=20, help="rounds of several random faults at once")
    parser.add_argument("--time-limit", type=float, default=math.inf, help="seconds until the last round starts")
    external = parser.add_argument_group("recording on an empty, deployed cluster while you inject the faults")
    external.add_argument("--config", type=Path, help="the configuration file of the cluster")
    external.add_argument("--duration", type=int, default=120, help="seconds until the faults are repaired")
    return parser.parse_args()


def record_deployed_cluster(arguments: argparse.Namespace, directory: Path) -> History:
    with record_history(Cluster(directory, arguments.config), arguments.seed) as recorder:
        recorder.history.has_external_faults = True
        print(f"Recording for {arguments.duration} s", flush=True)
        time.sleep(arguments.duration)
    return recorder.history


def run_on_local_cluster(arguments: argparse.Namespace, directory: Path, log_node_count: int) -> History:
    with Cluster.create(directory, CLUSTER_SETTINGS, log_nodes=log_node_count, **CLUSTER_OPTIONS) as cluster:
        return run_schedule(cluster, create_schedule(arguments))


def report_unraisable(report: "sys.UnraisableHookArgs") -> None:
    """ADBC closes a cursor a second time, and fails, if its server was down during the first."""
    if "Underflow in closing this AdbcStatement" not in str(report.exc_value):
        sys.__unraisablehook__(report)


def run_fault_test() -> None:
    sys.unraisablehook = report_unraisable
    arguments = parse_arguments()
    for log_node_count in [0] if arguments.config else arguments.log_nodes:
        directory = Path(tempfile.mkdtemp(prefix="waterline-faults-"))
        print(f"Seed {arguments.seed}. After a failure, the history and the logs stay in {directory}", flush=True)
        if arguments.config:
            history = record_deployed_cluster(arguments, directory)
        else:
            print(f"{log_node_count} log nodes", flush=True)
            history = run_on_local_cluster(arguments, directory, log_node_count)
        print(f"{summarize_history(history)}\nNo promise was broken.\n")
        shutil.rmtree(directory)


run_main(run_fault_test)
