"""Runs random concurrent transactions on several compute nodes, and checks them against their isolation level."""

import argparse
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster
from harness.command import run_main
from histories import runner
from histories.checker import check_history


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask isolation-test", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the first round")
    parser.add_argument("--rounds", type=int, default=1, help="each has one history for each mix, and its own seed")
    parser.add_argument("--transactions", type=int, default=5000, help="in each history")
    parser.add_argument("--mixes", nargs="+", choices=runner.MIXES, default=list(runner.MIXES), help="of the clients")
    return parser.parse_args()


def run_isolation_test() -> None:
    arguments = parse_arguments()
    directory = Path(tempfile.mkdtemp(prefix="waterline-isolation-"))
    print(f"After a failure, the logs stay in {directory}", flush=True)
    with Cluster.create(directory, runner.CLUSTER_SETTINGS, **runner.CLUSTER_OPTIONS) as cluster:
        for seed in range(arguments.seed, arguments.seed + arguments.rounds):
            for mix in arguments.mixes:
                start = time.monotonic()
                history = runner.run_on_cluster(cluster, mix, seed, arguments.transactions)
                outcomes = dict(runner.count_outcomes(history).most_common())
                print(f"Seed {seed}, {mix}, {time.monotonic() - start:.0f} s: {outcomes}", flush=True)
                if anomalies := check_history(history):
                    sys.exit(runner.format_anomalies(history, anomalies))
        print(f"No anomaly. {runner.count_hand_overs(cluster)} locks were handed over.")
    shutil.rmtree(directory)


run_main(run_isolation_test)
