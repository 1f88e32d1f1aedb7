"""The reference workload: loading, pgbench runs, invariants and reports."""

import os
import secrets
import subprocess
import tempfile
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from types import TracebackType
from typing import Self

import numpy
import pyarrow
import pyarrow.csv

from harness.cluster import Cluster, CommandError
from harness.engines import ENGINES, Engine, Row
from harness.paths import POSTGRES_BIN_DIRECTORY, WORKLOAD_DIRECTORY

FORMS = ("function", "interactive")
# Script weights by mix.
MIXES = {
    "standard": {"place_order": 70, "update_status": 25, "refund": 5},
    "returns": {"place_order": 65, "update_status": 25, "old_refund": 10},
    "flash-sale": {"flash_sale": 1},
    # pgbench ends a client at a failed cold read, so a test of an outage runs these two as separate loads.
    "hot": {"place_order": 70, "update_status": 25},
    "old-refunds": {"old_refund": 1},
}
SCRIPT_NAMES = tuple(dict.fromkeys(name for weights in MIXES.values() for name in weights))
INSERTED_TABLES = {"place_order": "orders", "flash_sale": "orders", "refund": "refunds", "old_refund": "refunds"}
LOG_COLUMNS = ["client", "number", "latency_us", "script_index", "end_seconds", "end_microseconds"]


def read_statements(file_name: str) -> list[str]:
    lines = (WORKLOAD_DIRECTORY / file_name).read_text().splitlines()
    text = "\n".join(line for line in lines if not line.startswith("--"))
    return [statement.strip() for statement in text.split(";") if statement.strip()]


INVARIANTS = read_statements("invariants.sql")
REPORTS = read_statements("reports.sql")


def get_default_customer_count(order_count: int) -> int:
    return min(max(1000, order_count // 10), 500_000_000)


def load_history(cluster: Cluster, order_count: int) -> None:
    paths = (WORKLOAD_DIRECTORY / name for name in ("schema.sql", "load.sql", "functions.sql"))
    cluster.run_psql(f"--variable=order_count={order_count}", *(f"--file={path}" for path in paths))


def check_invariants(cluster: Cluster, engine: Engine, compute_index: int = 0) -> None:
    for statement in INVARIANTS:
        rows = cluster.query(statement, engine, compute_index)
        if rows != [(0,)]:
            raise AssertionError(f"{engine} returned {rows}, expected 0, for:\n{statement}")


def compare_reports(cluster: Cluster, engines: Sequence[Engine] = ENGINES) -> list[list[Row]]:
    """Returns the reports of an idle, tiered cluster, after checking that all engines agree on them."""
    reports = []
    for statement in REPORTS:
        expected_rows = cluster.query(statement, engines[0])
        if not expected_rows:
            raise AssertionError(f"{engines[0]} returned no rows for:\n{statement}")
        for engine in engines[1:]:
            rows = cluster.query(statement, engine)
            if rows != expected_rows:
                difference = sorted(set(rows) ^ set(expected_rows), key=repr)[:6]
                raise AssertionError(f"{engine} and {engines[0]} differ in {difference} for:\n{statement}")
        reports.append(expected_rows)
    return reports


def check_final_state(cluster: Cluster) -> None:
    cluster.tier()
    check_invariants(cluster, "duckdb")
    compare_reports(cluster, ("query-server", "duckdb"))
    print("The invariants hold, and the query server and DuckDB give equal reports.", flush=True)


@dataclass(frozen=True)
class LoadOptions:
    order_count: int
    duration_seconds: int
    mix: str = "standard"
    form: str = "function"
    # Totals over all endpoints. A run is open-loop if it has a rate.
    client_count: int = 16
    rate: int | None = None
    extra_arguments: Sequence[str] = field(default_factory=tuple)
    # Benchmarks run this much longer, and leave it out of their figures.
    warmup_seconds: int = 0
    customer_count: int | None = None
    # Follows every figure of a history that is not stored.
    history_label: str = ""

    def get_customer_count(self) -> int:
        return self.customer_count or get_default_customer_count(self.order_count)

    def add_label(self, figures: str) -> str:
        return f"{figures}, on a {self.history_label}" if self.history_label else figures


@dataclass(frozen=True)
class ClientLog:
    """What determines the arguments of the transactions of one pgbench process."""

    options: LoadOptions
    seed: int
    # For each client, the index in the mix of each of its transactions.
    script_indexes: list[bytes]


class PgbenchRun:
    """One stock pgbench process per endpoint, each logging every transaction."""

    def __init__(self, endpoints: Sequence[Mapping[str, str]], options: LoadOptions) -> None:
        """`endpoints` are sets of libpq variables."""
        self.log_directory = tempfile.TemporaryDirectory(prefix="pgbench-")
        client_count = max(1, options.client_count // len(endpoints))
        scripts = WORKLOAD_DIRECTORY / options.form
        command = [
            str(POSTGRES_BIN_DIRECTORY / "pgbench"),
            *("--no-vacuum", "--protocol=prepared", "--log", "--define=placed_count=0"),
            f"--client={client_count}",
            f"--jobs={min(8, (client_count + 31) // 32)}",
            f"--time={options.duration_seconds}",
            f"--define=order_count={options.order_count}",
            *([f"--define=scale={options.customer_count}"] if options.customer_count else []),
            *([f"--rate={options.rate / len(endpoints)}"] if options.rate else []),
            *(f"--file={scripts / name}.sql@{weight}" for name, weight in MIXES[options.mix].items()),
            *options.extra_arguments,
        ]
        self.options, self.client_count = options, client_count
        self.seeds = [secrets.randbits(63) for _ in endpoints]
        self.processes = []
        for index, endpoint in enumerate(endpoints):
            with self.get_output_path(index).open("w") as output:
                self.processes.append(
                    subprocess.Popen(
                        [command[0], f"--random-seed={self.seeds[index]}", *command[1:]],
                        cwd=self.log_directory.name,
                        env={**os.environ, **endpoint},
                        stdout=output,
                        stderr=output,
                    )
                )

    @classmethod
    def start(cls, cluster: Cluster, options: LoadOptions) -> Self:
        """Starts the load on every compute node."""
        compute_count = len(cluster.get_node_names("compute"))
        return cls([cluster.get_postgres_environment(index) for index in range(compute_count)], options)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        self.log_directory.cleanup()

    def get_output_path(self, endpoint_index: int) -> Path:
        return Path(self.log_directory.name) / f"output-{endpoint_index}"

    def is_running(self) -> bool:
        return any(process.poll() is None for process in self.processes)

    def wait_for_errors(self) -> list[str]:
        """Returns the output of each process in which a client aborted or a transaction failed."""
        errors = []
        for index, process in enumerate(self.processes):
            exit_status = process.wait()
            output = self.get_output_path(index).read_text()
            if exit_status != 0 or "\nnumber of failed transactions: 0 " not in output:
                errors.append(f"pgbench {index} exited with status {exit_status}:\n{output[:4000]}")
        return errors

    def wait_for_transactions(self) -> pyarrow.Table:
        if errors := self.wait_for_errors():
            raise CommandError(errors[0])
        return self.read_transactions()

    def read_client_logs(self) -> list[ClientLog]:
        """Every transaction must have succeeded."""
        logs = []
        for process, seed in zip(self.processes, self.seeds, strict=True):
            transactions = self.read_transactions(str(process.pid))
            transactions = transactions.sort_by([("client", "ascending"), ("number", "ascending")])
            ends = numpy.searchsorted(transactions["client"].to_numpy(), range(1, self.client_count))
            script_indexes = numpy.split(transactions["script_index"].to_numpy().astype(numpy.uint8), ends)
            logs.append(ClientLog(self.options, seed, [indexes.tobytes() for indexes in script_indexes]))
        return logs

    def read_transactions(self, process_id: str | None = None) -> pyarrow.Table:
        """Returns one row of `LOG_COLUMNS` per acknowledged transaction."""
        log_fields = [f"f{index}" for index in range(len(LOG_COLUMNS))]
        tables = [
            pyarrow.csv.read_csv(
                path,
                pyarrow.csv.ReadOptions(autogenerate_column_names=True),
                pyarrow.csv.ParseOptions(delimiter=" "),
                pyarrow.csv.ConvertOptions(null_values=["failed"], include_columns=log_fields),
            )
            for path in Path(self.log_directory.name).glob("pgbench_log.*")
            if path.stat().st_size > 0 and process_id in (None, path.name.split(".")[1])
        ]
        return pyarrow.concat_tables(tables).rename_columns(LOG_COLUMNS).drop_null()


def count_rows(cluster: Cluster, engine: Engine = "query-server") -> dict[str, int]:
    return {table: cluster.query(f"SELECT count(*) FROM {table}", engine)[0][0] for table in ("orders", "refunds")}


def check_acknowledged_rows(
    cluster: Cluster, old_counts: Mapping[str, int], mix: str, transactions: pyarrow.Table
) -> None:
    """Checks that the tables grew from `old_counts` by exactly one row per acknowledged order or refund."""
    script_names = list(MIXES[mix])
    entries = transactions["script_index"].value_counts().to_pylist()
    check_row_growth(cluster, old_counts, {script_names[entry["values"]]: entry["counts"] for entry in entries})


def check_row_growth(cluster: Cluster, old_counts: Mapping[str, int], acknowledged_counts: Mapping[str, int]) -> None:
    compare_row_counts(old_counts, count_rows(cluster), acknowledged_counts)


def compare_row_counts(
    old_counts: Mapping[str, int], counts: Mapping[str, int], acknowledged_counts: Mapping[str, int]
) -> None:
    """`acknowledged_counts` has the number of acknowledged transactions by script name."""
    expected_counts = dict(old_counts)
    for script_name, count in acknowledged_counts.items():
        if table := INSERTED_TABLES.get(script_name):
            expected_counts[table] += count
    if counts != expected_counts:
        raise AssertionError(f"row counts are {counts}, but the acknowledged transactions give {expected_counts}")
