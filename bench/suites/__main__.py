"""Runs standard workloads on a temporary cluster with one compute node, and checks the tables.

Prints the transactions per second of each run as a Markdown table.
"""

import argparse
import dataclasses
import tempfile
from contextlib import ExitStack
from pathlib import Path

from bench.peer import start_peer
from bench.shapes.system import System
from bench.suites.suites import SUITES, Suite
from harness import Cluster, CommandError
from harness.command import run_main

WARMUP_SECONDS = 3
# The peer always loads the order workload, which the suites do not use.
PEER_ORDER_COUNT = 1000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-suites", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--only", nargs="+", choices=SUITES, default=list(SUITES), help="the suites to run")
    parser.add_argument("--clients", type=int, help="connections; each suite has its own default")
    parser.add_argument("--duration", type=int, default=10, help="seconds per run")
    parser.add_argument("--runs", type=int, default=3, help="runs of each suite on each system")
    parser.add_argument("--baseline", type=Path, metavar="BINARY", help="also run another build of `waterline`")
    parser.add_argument("--peer", choices=["single", "replicated"], help="also run stock PostgreSQL")
    parser.add_argument("--set", action="append", default=[], help="as for `waterline local start`; not for --baseline")
    arguments = parser.parse_args()
    for name in "clients", "duration", "runs":
        if (value := getattr(arguments, name)) is not None and value < 1:
            parser.error(f"--{name} must be positive, got {value}")
    return arguments


def start_systems(arguments: argparse.Namespace, stack: ExitStack) -> dict[str, System]:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="waterline-suites-")))
    # Under root, PostgreSQL runs as another user.
    directory.chmod(0o711)

    class BaselineCluster(Cluster):
        binary = arguments.baseline

    clusters = {"waterline": stack.enter_context(Cluster.create(directory / "waterline", arguments.set, computes=1))}
    if arguments.baseline:
        clusters["baseline"] = stack.enter_context(BaselineCluster.create(directory / "baseline", computes=1))
    systems = {label: System(each.get_postgres_environment(), directory, each) for label, each in clusters.items()}
    if arguments.peer:
        peer = stack.enter_context(start_peer(directory, PEER_ORDER_COUNT, arguments.peer == "replicated"))
        systems["peer"] = System(peer.get_endpoint(), directory)
    return systems


def run_suite(name: str, suite: Suite, systems: dict[str, System], arguments: argparse.Namespace) -> None:
    transaction_counts, rates = {}, {label: list[float]() for label in systems}
    for label, system in systems.items():
        suite.load_tables(system)
        transaction_counts[label] = suite.run_load(system, WARMUP_SECONDS).transaction_count
        system.finish_background_work()
    for _ in range(arguments.runs):
        for label, system in systems.items():
            run = suite.run_load(system, arguments.duration)
            transaction_counts[label] += run.transaction_count
            rates[label].append(run.rate)
            system.finish_background_work()
    for label, system in systems.items():
        for query, expected in suite.build_checks(transaction_counts[label]).items():
            if (actual := system.run_sql(query).strip()) != str(expected):
                raise CommandError(f"{name}: {label} returned {actual}, expected {expected}, for {query}")
        cells = " / ".join(f"{rate:,.0f}" for rate in rates[label])
        ratios = " / ".join(f"{own / rate:.2f}" for own, rate in zip(rates["waterline"], rates[label], strict=True))
        print(
            f"| {name} | {suite.client_count} | {label} | {cells} | {'' if label == 'waterline' else ratios} |",
            flush=True,
        )


def run_benchmark() -> None:
    arguments = parse_arguments()
    print("| Suite | Clients | System | Per second | Waterline's ratio |\n|---|---|---|---|---|", flush=True)
    for name in arguments.only:
        suite = dataclasses.replace(SUITES[name], client_count=arguments.clients or SUITES[name].client_count)
        with ExitStack() as stack:
            run_suite(name, suite, start_systems(arguments, stack), arguments)
    print("Every check passed.")


run_main(run_benchmark)
