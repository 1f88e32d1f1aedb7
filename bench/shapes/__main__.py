"""Times shapes of work on a temporary cluster and on stock PostgreSQL, alternately, and compares every answer.

Prints a Markdown table. A speed above 1 means that Waterline is faster.
"""

import argparse
import re
import statistics
import tempfile
from contextlib import ExitStack
from pathlib import Path

from bench.cold_tier.common import format_samples
from bench.peer import start_peer
from bench.shapes.shapes import SHAPES, Shape
from bench.shapes.system import System
from harness import Cluster, CommandError, workload
from harness.command import run_main

MIN_ROW_COUNT = 1000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-shapes",
        description=__doc__,
        epilog=f"Shapes: {', '.join(SHAPES)}",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("--rows", type=int, nargs="+", default=[20_000, 1_000_000], help="rows per table, or orders")
    parser.add_argument("--only", type=re.compile, default="", metavar="REGEX", help="the shapes to run")
    parser.add_argument("--runs", type=int, default=3, help="runs of each shape on each system")
    parser.add_argument("--memory-mb", type=int, help="of each page server and compute node, and shared_buffers")
    parser.add_argument("--object-store-latency-ms", type=int, default=30, help="added to every request")
    parser.add_argument("--replicated", action="store_true", help="give PostgreSQL two quorum standbys and a CDC slot")
    arguments = parser.parse_args()
    if any(row_count <= 0 or row_count % MIN_ROW_COUNT for row_count in arguments.rows):
        parser.error(f"--rows must be positive multiples of {MIN_ROW_COUNT}, got {arguments.rows}")
    if arguments.runs < 1:
        parser.error(f"--runs must be positive, got {arguments.runs}")
    if not any(arguments.only.search(name) for name in SHAPES):
        parser.error(f"--only '{arguments.only.pattern}' matches no shape; --help lists them")
    return arguments


def compare_shape(name: str, shape: Shape, systems: tuple[System, System], row_count: int, run_count: int) -> None:
    for system in systems:
        shape.prepare(system, row_count)
    own_ms, peer_ms = [], []
    for run_index in range(run_count):
        own_run, peer_run = (shape.run(system, row_count, run_index) for system in systems)
        if own_run.answer != peer_run.answer:
            raise CommandError(f"{name}: Waterline answered\n{own_run.answer}\nand PostgreSQL\n{peer_run.answer}")
        own_ms.append(own_run.seconds * 1000)
        peer_ms.append(peer_run.seconds * 1000)
    digit_count = 1 if statistics.median(peer_ms) < 10 else 0
    speeds = [peer / own for own, peer in zip(own_ms, peer_ms, strict=True)]
    cells = [format_samples(own_ms, digit_count), format_samples(peer_ms, digit_count), format_samples(speeds)]
    print(f"| {name} | {row_count:,} | {' | '.join(cells)} |", flush=True)


def run_size(arguments: argparse.Namespace, row_count: int) -> None:
    shapes = {name: shape for name, shape in SHAPES.items() if arguments.only.search(name)}
    needs_history = any(name.startswith("report") for name in shapes)
    roles = ("pageserver", "compute") if arguments.memory_mb else ()
    settings = {f"{role}.memory_budget": f"{arguments.memory_mb}MiB" for role in roles}
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="waterline-shapes-")))
        # When root runs the peer, its server runs as another user.
        directory.chmod(0o711)
        latency_ms = arguments.object_store_latency_ms
        cluster = stack.enter_context(
            Cluster.create(directory / "cluster", settings, computes=1, object_store_latency_ms=latency_ms)
        )
        order_count = row_count if needs_history else MIN_ROW_COUNT
        peer = stack.enter_context(start_peer(directory, order_count, arguments.replicated, arguments.memory_mb))
        if needs_history:
            workload.load_history(cluster, order_count)
        systems = System(cluster.get_postgres_environment(), directory, cluster), System(peer.get_endpoint(), directory)
        for name, shape in shapes.items():
            compare_shape(name, shape, systems, row_count, arguments.runs)


def run_benchmark() -> None:
    arguments = parse_arguments()
    print("| Shape | Rows | Waterline ms | PostgreSQL ms | Speed |\n|---|---|---|---|---|", flush=True)
    for row_count in arguments.rows:
        run_size(arguments, row_count)
    print("Every answer was equal.")


run_main(run_benchmark)
