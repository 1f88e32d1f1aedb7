"""Queues many clients on one row beside an open-loop load that does not touch it, and reports that load's p99."""

import argparse
import os
import re
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from bench.histogram import Histogram
from harness import Cluster, CommandError, wait_until, workload
from harness.command import run_main
from harness.engines import quote_literal
from harness.paths import POSTGRES_BIN_DIRECTORY
from harness.workload import LoadOptions, PgbenchRun

ROLE_NAME = "hot_row_benchmark"
ORDER_COUNT = 200_000
LOAD_CLIENT_COUNT = 600
WARMUP_SECONDS = 5
MAX_CONNECT_SECONDS = 15
# The pool starts the backends of waiting transaction blocks meanwhile.
ONSET_SECONDS = 5
PERIOD_SECONDS = 15
# RETURNING makes the update take an exclusive lock, and not an increment's.
UPDATE = "UPDATE hot_row SET value = value + 1 WHERE id = 1 RETURNING value;"
SCRIPTS = {"statement": UPDATE, "block": f"BEGIN;\n{UPDATE}\nCOMMIT;"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-hot-row", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--clients", type=int, default=5000, help="clients of the row, which retry 40001 at once")
    parser.add_argument("--rate", type=int, default=10_000, help="transactions per second of the standard mix")
    parser.add_argument("--forms", nargs="+", choices=SCRIPTS, default=list(SCRIPTS), help="one run for each")
    parser.add_argument("--config", type=Path, help="a cluster with the workload's history; a temporary one if absent")
    return parser.parse_args()


def list_endpoints(cluster: Cluster) -> list[dict[str, str]]:
    node_count = len(cluster.get_node_names("compute"))
    return [cluster.get_postgres_environment(index) | {"PGUSER": ROLE_NAME} for index in range(node_count)]


def start_waiters(cluster: Cluster, script_path: Path, client_count: int) -> list[subprocess.Popen[str]]:
    """pgbench would prepare statements synchronously, and so wait for a backend that its own open blocks hold."""
    endpoints = list_endpoints(cluster)
    command = [
        *(str(POSTGRES_BIN_DIRECTORY / "pgbench"), "--no-vacuum", "--protocol=extended", "--max-tries=0", "--jobs=8"),
        f"--client={-(-client_count // len(endpoints))}",
        f"--time={MAX_CONNECT_SECONDS + ONSET_SECONDS + PERIOD_SECONDS}",
        f"--file={script_path}",
    ]
    return [subprocess.Popen(command, env=os.environ | each, stdout=subprocess.PIPE, text=True) for each in endpoints]


def count_commits(process: subprocess.Popen[str]) -> int:
    output, _ = process.communicate()
    if process.returncode != 0:
        raise CommandError(f"pgbench exited with status {process.returncode}:\n{output}")
    return int(re.findall(r"actually processed: (\d+)", output)[0])


def measure_form(cluster: Cluster, directory: Path, form: str, arguments: argparse.Namespace) -> str:
    cluster.query("DROP TABLE IF EXISTS hot_row; CREATE TABLE hot_row (id int PRIMARY KEY, value bigint)")
    cluster.query("INSERT INTO hot_row VALUES (1, 0)")
    script_path = directory / f"{form}.sql"
    script_path.write_text(SCRIPTS[form])
    duration_seconds = WARMUP_SECONDS + MAX_CONNECT_SECONDS + ONSET_SECONDS + 2 * PERIOD_SECONDS
    options = LoadOptions(ORDER_COUNT, duration_seconds, client_count=LOAD_CLIENT_COUNT, rate=arguments.rate)
    with PgbenchRun(list_endpoints(cluster), options) as run, cluster.connect_postgres() as connection:

        def get_value() -> int:
            return int(connection.execute("SELECT value FROM hot_row").fetchall()[0][0])

        usual_second = int(time.time()) + WARMUP_SECONDS
        time.sleep(WARMUP_SECONDS + PERIOD_SECONDS)
        processes = start_waiters(cluster, script_path, arguments.clients)
        # pgbench starts its clients once all have connected.
        wait_until(get_value, "the first update of the row", MAX_CONNECT_SECONDS)
        onset_second = int(time.time())
        histogram = Histogram.from_log(run.wait_for_transactions(), list(workload.MIXES[options.mix]))
        commit_count = sum(map(count_commits, processes))
        if (value := get_value()) != commit_count:
            raise AssertionError(f"the row has the value {value} after {commit_count} acknowledged updates")
    usual_ms, onset_ms, queued_ms = (
        histogram.select_seconds(start, start + seconds).compute_percentile_ms(99)
        for start, seconds in [
            (usual_second, PERIOD_SECONDS),
            (onset_second, ONSET_SECONDS),
            (onset_second + ONSET_SECONDS, PERIOD_SECONDS),
        ]
    )
    return (
        f"{form}: {commit_count} updates of the row. The load's p99: {usual_ms:.1f} ms before, {onset_ms:.1f} ms "
        f"in the first {ONSET_SECONDS} s, then {queued_ms:.1f} ms"
    )


def run_benchmark() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="waterline-hot-row-")))
        if arguments.config:
            cluster = Cluster(directory, arguments.config)
        else:
            cluster = stack.enter_context(Cluster.create(directory, computes=3))
            workload.load_history(cluster, ORDER_COUNT)
        # With the default iteration count, libpq needs a minute of CPU time for 5,000 logins.
        password = cluster.get_postgres_environment()["PGPASSWORD"]
        cluster.query(f"SET scram_iterations = 1; CREATE USER {ROLE_NAME} SUPERUSER PASSWORD {quote_literal(password)}")
        stack.callback(cluster.query, f"DROP TABLE IF EXISTS hot_row; DROP USER {ROLE_NAME}")
        for form in arguments.forms:
            print(measure_form(cluster, directory, form, arguments), flush=True)


run_main(run_benchmark)
