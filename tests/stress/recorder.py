"""Creates the tables, runs the client processes of one machine, and reads the final state."""

import multiprocessing
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import ENGINES, Cluster, wait_until
from harness.engines import quote_literal
from stress.definitions import run_definition_changes
from stress.records import Machine
from stress.sessions import SessionOptions, run_sessions
from stress.snapshots import READERS, SnapshotReader, run_reader
from stress.workload import COUNTER_PAIR_COUNT, ORDERS_PER_CUSTOMER, PRODUCT_COUNT

FINAL_TABLES = ("parameters", "receipts", "customers", "orders", "products")
# The index of the machine that reads the final state. Its clock is compared with no other without the allowed skew.
FINAL_MACHINE_INDEX = -1
# Times the interval of snapshots. Each DDL statement fails the speculations in flight on every node.
DDL_INTERVAL_FACTOR = 3
LOCK_TIMEOUT_SECONDS = 120
RECOVERY_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Load:
    connection_count: int
    process_count: int
    rate: float
    snapshot_interval_seconds: float
    readers: Sequence[str] = READERS
    seed: int = 0


def create_machine(index: int, output_directory: Path) -> Machine:
    output_directory.mkdir(parents=True, exist_ok=True)
    return Machine(index, output_directory, time.time_ns() - time.monotonic_ns())


def create_tables(cluster: Cluster, order_count: int) -> None:
    """Replaces the schema `stress`, loads `order_count` orders and evicts them."""
    cluster.run_psql(
        f"--variable=customer_count={max(1, order_count // ORDERS_PER_CUSTOMER)}",
        f"--variable=product_count={PRODUCT_COUNT}",
        f"--variable=orders_per_customer={ORDERS_PER_CUSTOMER}",
        f"--variable=pair_count={COUNTER_PAIR_COUNT}",
        f"--file={Path(__file__).with_name('schema.sql')}",
    )
    cluster.tier(evict=True)


class Recorder:
    def __init__(self, cluster: Cluster, machine: Machine, load: Load) -> None:
        context = multiprocessing.get_context("spawn")
        self.machine, self.stop_event = machine, context.Event()
        urls = [cluster.get_postgres_url(index) for index in range(len(cluster.get_node_names("compute")))]
        [(customer_count,)] = cluster.query("SELECT customer_count FROM stress.parameters")
        self.commit_counts = [context.RawArray("q", len(urls)) for _ in range(load.process_count)]
        connection_count, rate = -(-load.connection_count // load.process_count), load.rate / load.process_count
        self.processes = []
        for index, commit_counts in enumerate(self.commit_counts):
            options = SessionOptions(machine, index, urls, customer_count, connection_count, rate, load.seed)
            self.processes.append(context.Process(target=run_sessions, args=(options, commit_counts, self.stop_event)))
        for name in load.readers:
            arguments = cluster, machine, name, load.snapshot_interval_seconds, self.stop_event
            self.processes.append(context.Process(target=run_reader, args=arguments, name=f"reader {name}"))
        if machine.index == 0:
            ddl_arguments = cluster, machine, DDL_INTERVAL_FACTOR * load.snapshot_interval_seconds, self.stop_event
            self.processes.append(context.Process(target=run_definition_changes, args=ddl_arguments, name="DDL"))

    def count_commits(self) -> list[int]:
        """Returns the number of acknowledged writes on each compute node."""
        self.raise_process_failure()
        return [sum(counts) for counts in zip(*self.commit_counts, strict=True)]

    def raise_process_failure(self) -> None:
        for process in self.processes:
            assert not process.exitcode, f"the client process {process.name} exited with status {process.exitcode}"


@contextmanager
def record_load(cluster: Cluster, machine: Machine, load: Load) -> Iterator[Recorder]:
    """Runs the clients during the block, which must repair its faults."""
    recorder = Recorder(cluster, machine, load)
    try:
        for process in recorder.processes:
            process.start()
        yield recorder
        recorder.stop_event.set()
        for process in recorder.processes:
            process.join(2 * RECOVERY_TIMEOUT_SECONDS)
            assert process.exitcode is not None, f"the client process {process.name} did not stop"
        recorder.raise_process_failure()
    finally:
        for process in recorder.processes:
            if process.is_alive():
                process.kill()


def record_final_state(cluster: Cluster, output_directory: Path) -> None:
    """Fails unless every node serves and no lock has leaked. Reads every engine before and after an eviction."""
    wait_until(cluster.is_healthy, "every node to be ready", RECOVERY_TIMEOUT_SECONDS)
    with cluster.connect_postgres() as connection:
        connection.execute(f"SET lock_timeout = '{LOCK_TIMEOUT_SECONDS}s'")
        for table_name in ("customers", "products"):
            # Unlike SELECT FOR UPDATE, this takes its locks in batches.
            connection.execute(f"BEGIN; UPDATE stress.{table_name} SET version = version; ROLLBACK")
    reader = SnapshotReader(cluster, create_machine(FINAL_MACHINE_INDEX, output_directory), "final")
    reader.cluster.flight_timeout_seconds *= 10
    for is_evicting in (False, True):
        cluster.tier(evict=is_evicting)
        for engine in ENGINES:
            reader.read_newest(engine, reader.choose_node_index("compute"))
    for table_name in FINAL_TABLES:
        with cluster.connect_duckdb() as catalog:
            path = quote_literal(str(output_directory / f"final_{table_name}.parquet"))
            catalog.execute(f"COPY (FROM stress.{table_name}) TO {path}")
