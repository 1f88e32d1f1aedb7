"""Runs random concurrent programs on a cluster, and checks that stock PostgreSQL could have given the same replies."""

import argparse
import itertools
import multiprocessing
import random
import shutil
import sys
import tempfile
import time
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path

from harness import Cluster
from harness.cluster import format_settings
from harness.command import run_main
from harness.stock_postgres import run_stock_postgres
from programs import runner
from programs.checker import SEARCH_TIMEOUT_SECONDS
from programs.runner import Results, Round
from programs.targets import CLUSTER_OPTIONS, COMPUTE_COUNT, ClusterTarget, Target

MAX_PENDING_ROUNDS = 30
SEEDS_PER_CLUSTER = 15
CLUSTER_SETTINGS: dict[str, tuple[object, ...]] = {
    "injected_delay_ms": (0, 3, 3, 10),
    # Far below the number of clients. 0 gives each client its own backend.
    "backend_pool_size": (0, 1, 1, 2, 2, 2, 8, 8),
    "enable_admission_control": (False, True, True, True),
    "enable_prefetch": (False, True, True, True),
    "key_reservations": (False, True, True, True),
    "range_cache": (False, True, True, True),
    "range_cache_min_reads": (1, 1, 64),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask program-test", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="of the first round")
    parser.add_argument("--duration", type=float, default=60, help="seconds after which no round starts")
    parser.add_argument("--repeat", metavar="SEED-LANE-PROGRAM", help="run only the program of this report")
    parser.add_argument("--stock", action="store_true", help="test stock PostgreSQL instead, and so the checker")
    parser.add_argument("--default-settings", action="store_true", help="do not vary the cluster's settings")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as in `waterline local start`")
    parser.add_argument("--lanes", type=int, default=runner.LANE_COUNT, help="programs that run at the same time")
    parser.add_argument("--checkers", type=int, default=2, help="processes that search for schedules")
    parser.add_argument("--search-timeout", type=float, default=SEARCH_TIMEOUT_SECONDS, help="seconds for each history")
    parser.add_argument("--output", type=Path, help="directory for reports and logs, by default a temporary one")
    return parser.parse_args()


def plan_cluster_settings(seed: int) -> dict[str, object]:
    generator = random.Random(seed // SEEDS_PER_CLUSTER)
    settings = {f"settings.{name}": generator.choice(values) for name, values in CLUSTER_SETTINGS.items()}
    return settings | {"settings.injected_delay_seed": seed}


@contextmanager
def start_target(arguments: argparse.Namespace, seed: int) -> Iterator[Target]:
    if arguments.stock:
        with run_stock_postgres("max_connections=300") as url:
            yield Target([url] * COMPUTE_COUNT)
        return
    settings = ([] if arguments.default_settings else format_settings(plan_cluster_settings(seed))) + arguments.set
    print(f"Cluster from seed {seed}: {settings}")
    with tempfile.TemporaryDirectory(prefix="waterline-programs-") as directory:
        try:
            with Cluster.create(Path(directory), settings, **CLUSTER_OPTIONS) as cluster:
                target = ClusterTarget(cluster)
                yield target
                with suppress(OSError):
                    print(f"Fast paths from seed {seed}: {dict(+target.count_fast_paths())}")
        finally:
            shutil.copytree(Path(directory) / "logs", arguments.output / f"logs-{seed}", dirs_exist_ok=True)


def plan_repetition(name: str, fast_path_settings: list[str]) -> Round:
    seed, lane_index, program_index = map(int, name.split("-"))
    plan = runner.plan_round(seed, fast_path_settings, max(lane_index + 1, runner.LANE_COUNT))
    lane = plan.lanes[lane_index]
    programs = [lane.programs[program_index]] * len(lane.programs)
    return replace(plan, lanes=[replace(lane, programs=programs, histories=[]) for _ in plan.lanes])


def record_rounds(arguments: argparse.Namespace) -> Iterator[Round]:
    deadline = time.monotonic() + arguments.duration
    first_seed = int(arguments.repeat.split("-")[0]) if arguments.repeat else arguments.seed
    while True:
        with start_target(arguments, first_seed) as target:
            for seed in itertools.count(first_seed):
                if arguments.repeat:
                    plan = plan_repetition(arguments.repeat, target.fast_path_settings)
                else:
                    plan = runner.plan_round(seed, target.fast_path_settings, arguments.lanes)
                runner.record_round(target, plan)
                yield plan
                if time.monotonic() > deadline:
                    return
                if (seed + 1) % SEEDS_PER_CLUSTER == 0 or any(lane.failure for lane in plan.lanes):
                    break
        first_seed = seed + 1


def check_rounds(arguments: argparse.Namespace) -> Iterator[tuple[int, list[Results]]]:
    """Checks each round while the next ones run."""
    pending: deque[tuple[int, list[Future[Results]]]] = deque()
    context = multiprocessing.get_context("spawn")
    with runner.run_reference_server() as url, ProcessPoolExecutor(arguments.checkers, context) as pool:
        for plan in record_rounds(arguments):
            pending.append(
                (
                    plan.seed,
                    [
                        pool.submit(runner.check_lane, url, lane, plan.fault, arguments.search_timeout)
                        for lane in plan.lanes
                    ],
                )
            )
            while pending and (len(pending) > MAX_PENDING_ROUNDS or all(future.done() for future in pending[0][1])):
                seed, futures = pending.popleft()
                yield seed, [future.result() for future in futures]
        for seed, futures in pending:
            yield seed, [future.result() for future in futures]


def run_program_test() -> None:
    arguments = parse_arguments()
    arguments.output = arguments.output or Path(tempfile.mkdtemp(prefix="waterline-reports-"))
    arguments.output.mkdir(parents=True, exist_ok=True)
    print(f"Reports and logs go to {arguments.output}", flush=True)
    start_time = time.monotonic()
    counts: Counter[str] = Counter()
    for seed, lane_results in check_rounds(arguments):
        for results in lane_results:
            counts += results.counts
            for name, report in results.reports.items():
                (arguments.output / f"{name}.txt").write_text(report + "\n")
                print(f"{name}: {report.splitlines()[-1][:300]}")
        summary = ", ".join(f"{counts[name]} {name}" for name in ("valid", "invalid", "undecided", "failed"))
        print(f"Seed {seed}, {time.monotonic() - start_time:.0f} s: {summary}", flush=True)
    print(f"Histories by outcome, and errors by SQLSTATE: {dict(counts.most_common())}")
    sys.exit(counts["invalid"] + counts["failed"] > 0)


run_main(run_program_test)
