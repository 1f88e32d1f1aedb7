"""Folds the standard mix onto a computed history without hints from page servers, and times each phase.

Other arguments go to the example `fold_rate`, whose `--help` lists them.
"""

import argparse
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from bench.computed.generator import Parameters
from bench.computed.setup import attach_history, create_cluster
from harness import CommandError
from harness.command import run_main
from harness.paths import WATERLINE_BINARY


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-fold", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--orders", type=int, default=48_000_000_000, help="of the history")
    parser.add_argument("--customers", type=int, default=500_000_000, help="of the history")
    parser.add_argument("--aged", action="store_true", help="the history after 28 days of refunds")
    parser.add_argument("--latency-ms", type=int, default=30, help="added to each request to the object store")
    parser.add_argument("--config", type=Path, help="a cluster with an unchanged history; a temporary one if absent")
    arguments, tool_arguments = parser.parse_known_args()
    with ExitStack() as stack:
        config_path = arguments.config
        if config_path is None:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="waterline-")))
            settings = {"object-store.injected_latency_ms": arguments.latency_ms}
            cluster = stack.enter_context(create_cluster(directory, settings, computes=1))
            attach_history(cluster, Parameters(arguments.orders, arguments.customers, arguments.aged))
            cluster.tier()
            config_path = cluster.config_path
        command = [str(WATERLINE_BINARY.parent / "examples/fold_rate"), f"--config={config_path}", *tool_arguments]
        if status := subprocess.run(command, check=False).returncode:
            raise CommandError(f"fold_rate exited with status {status}")


run_main(run_benchmark)
