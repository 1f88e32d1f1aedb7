"""Runs two feature histories and the fault, stress and isolation tests with one seed, each on its own cluster."""

import argparse
import random
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The Python module and the arguments of each part, the longest first.
PARTS = {
    "faults": "faults --log-nodes 3 --roles --combinations 100 --time-limit 120",
    "stress": "stress local --orders 20000 --rate 1000 --roles --combinations 100 --time-limit 120",
    "features-direct": "promises.features",
    "features-proxied": "promises.features --proxies",
    "isolation": "histories --transactions 1000",
}
SUMMARY_LINE_COUNT = 12


def run_part(name: str, seed: int, output_directory: Path) -> bool:
    """Prints the end of the part's output, and returns whether it has passed."""
    output_path, start_time = output_directory / f"{name}.log", time.monotonic()
    with output_path.open("w") as output:
        command = [sys.executable, "-u", "-m", *PARTS[name].split(), f"--seed={seed}"]
        has_passed = subprocess.run(command, stdout=output, stderr=subprocess.STDOUT).returncode == 0
    summary = "\n".join(output_path.read_text().splitlines()[-SUMMARY_LINE_COUNT:])
    duration = time.monotonic() - start_time
    print(f"== {name} {'passed' if has_passed else 'FAILED'} in {duration:.0f} s\n{summary}\n", flush=True)
    return has_passed


def run_promise_check() -> None:
    parser = argparse.ArgumentParser(
        "cargo xtask promise-check", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the faults and the operations")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS), help="to run")
    parser.add_argument("--jobs", type=int, default=2, help="parts that run at once, each on about three cores")
    arguments = parser.parse_args()
    output_directory = Path(tempfile.mkdtemp(prefix="waterline-promise-check-"))
    print(f"Seed {arguments.seed}. After a failure, each part's output stays in {output_directory}", flush=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = {name: executor.submit(run_part, name, arguments.seed, output_directory) for name in arguments.parts}
    if failed_names := [name for name, future in futures.items() if not future.result()]:
        sys.exit(f"Failed parts: {', '.join(failed_names)}")
    print("No promise was broken.")
    shutil.rmtree(output_directory)


run_promise_check()
