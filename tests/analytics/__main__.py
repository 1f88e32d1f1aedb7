"""Compares the query server and DuckDB with stock PostgreSQL on generated tables and queries."""

import argparse
import itertools
import random
import sys
import tempfile
import time
from pathlib import Path

from analytics.offload_comparison import run_offload_seed
from analytics.runner import CLUSTER_SETTINGS, Report, run_seed
from harness import Cluster
from harness.command import run_main
from harness.stock_postgres import run_stock_postgres


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask analytics-test", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="of the first round")
    parser.add_argument("--duration", type=float, default=0, help="seconds in which further rounds start")
    parser.add_argument("--queries", type=int, default=500, help="of each kind, in each round")
    parser.add_argument(
        "--offload", action="store_true", help="compare a compute node's results with and without the query server"
    )
    return parser.parse_args()


def run_analytics_test() -> None:
    arguments = parse_arguments()
    report = Report()
    with (
        tempfile.TemporaryDirectory(prefix="waterline-analytics-") as directory,
        Cluster.create(Path(directory), CLUSTER_SETTINGS, computes=1) as cluster,
        run_stock_postgres() as postgres_url,
    ):
        deadline = time.monotonic() + arguments.duration
        for seed in itertools.count(arguments.seed):
            printed_count = len(report.differences)
            if arguments.offload:
                run_offload_seed(cluster, seed, arguments.queries, report)
            else:
                run_seed(cluster, postgres_url, seed, arguments.queries, report)
            print(
                *report.differences[printed_count:],
                f"After seed {seed}: {report.format_summary()}",
                sep="\n",
                flush=True,
            )
            if time.monotonic() >= deadline:
                break
    print(
        "Most frequent refusals:",
        *(f"{count:7} {reason}" for reason, count in report.refusals.most_common(30)),
        sep="\n",
    )
    sys.exit(f"{len(report.differences)} queries differ" if report.differences else 0)


run_main(run_analytics_test)
