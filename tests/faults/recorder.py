"""Runs the clients against a cluster and collects the history."""

import random
import re
import sys
import threading
import time
import traceback
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import adbc_driver_manager
import duckdb
import psycopg
import pyarrow.parquet

from faults.batches import BatchWriter, IndexBuilder, OffloadReader, ScanReader
from faults.checker import FLIGHT_TIMEOUT_SECONDS, check_history
from faults.clients import (
    FORMS,
    FULL_SNAPSHOT_QUERY,
    CatalogReader,
    Client,
    HotRowWriter,
    KeyReader,
    PointReader,
    PositionReader,
    SnapshotReader,
    Writer,
    create_snapshot,
)
from faults.history import ACCOUNT_COUNT, BULK_ROW_COUNT, ITEM_COUNT, ClientError, History, TransferKey, TransferRow
from faults.sales import PRODUCT_COUNT, TOTAL_ERROR_QUERY, SaleWriter
from harness import ENGINES, Cluster, CommandError, wait_until

WRITERS_PER_COMPUTE = 4
HOT_ROW_WRITERS_PER_COMPUTE = 3
SALE_WRITERS_PER_COMPUTE = 2
# Flight SQL and DuckDB report an error in the middle of a stream through Arrow, as OSError.
CLIENT_ERRORS = (psycopg.Error, duckdb.Error, adbc_driver_manager.Error, OSError)
ERROR_DELAY_SECONDS = 0.1
RECOVERY_TIMEOUT_SECONDS = 120
# Enough that a leaked lock on a hot account blocks every writer first.
RECOVERY_COMMIT_COUNT = 100
ACTIVITY_QUERY = """SELECT node, pid, state, wait_event, (now() - query_start)::text, left(query, 100)
    FROM waterline.cluster_activity WHERE state <> 'idle'"""


class Recorder:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.generator = cluster, random.Random(seed)
        self.history = History(cluster.get_max_staleness_seconds())
        self.compute_count = len(cluster.get_node_names("compute"))
        self.stop_event = threading.Event()
        self.futures: list[Future[None]] = []

    def create_clients(self, offloads_reports: bool) -> Iterator[tuple[Client, float]]:
        """Yields each client with its delay between operations, in seconds."""

        def get_arguments(compute_index: int = 0) -> tuple[Cluster, History, random.Random, int]:
            return self.cluster, self.history, random.Random(self.generator.random()), compute_index

        for index in range(self.compute_count):
            yield from ((Writer(*get_arguments(index)), 0) for _ in range(WRITERS_PER_COMPUTE))
            yield Writer(*get_arguments(index), is_bulk=True), 1
            yield from ((HotRowWriter(*get_arguments(index)), 0.01) for _ in range(HOT_ROW_WRITERS_PER_COMPUTE))
            yield from ((SaleWriter(*get_arguments(index)), 0.01) for _ in range(SALE_WRITERS_PER_COMPUTE))
            yield BatchWriter(*get_arguments(index)), 0.3
            yield ScanReader(*get_arguments(index)), 1
            yield KeyReader(*get_arguments(index)), 0.01
            yield PointReader(*get_arguments(index)), 0.01
            yield SnapshotReader(*get_arguments(index), engine="postgres"), 0.2
            yield PositionReader(*get_arguments(index)), 0.3
        yield SnapshotReader(*get_arguments(), engine="query-server"), 0.1
        yield IndexBuilder(*get_arguments()), 3
        yield CatalogReader(*get_arguments()), 0.3
        if offloads_reports:
            yield OffloadReader(*get_arguments()), 0.3

    def run_client(self, client: Client, delay_seconds: float) -> None:
        with closing(client):
            while not self.stop_event.wait(delay_seconds):
                try:
                    client.run_operation()
                except CLIENT_ERRORS as error:
                    sqlstate = error.sqlstate if isinstance(error, psycopg.Error) else None
                    self.history.errors.append(
                        ClientError(time.monotonic(), type(client).__name__, sqlstate, str(error))
                    )
                    time.sleep(0 if sqlstate == "40001" else ERROR_DELAY_SECONDS)

    def evict_periodically(self) -> None:
        while not self.stop_event.wait(5):
            with suppress(CommandError):
                self.cluster.run_command("tier", "--evict", "--timeout=3")

    def record_event(self, description: str) -> None:
        self.history.events.append((time.monotonic(), description))

    def wait_for_commits(self, compute_indexes: set[int], timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS) -> None:
        """Waits until each of the compute nodes has committed `RECOVERY_COMMIT_COUNT` new transfers."""
        first_index = len(self.history.transfers)

        def has_commits() -> bool:
            self.raise_client_failure()
            # The other forms may avoid the hot accounts, so a leaked lock would not stop them.
            transfers = (item for item in self.history.transfers[first_index:] if item.form in (*FORMS, "bulk"))
            commits = [item for item in transfers if item.outcome == "committed"]
            return all(
                sum(item.compute_index == index for item in commits) >= RECOVERY_COMMIT_COUNT
                for index in compute_indexes
            )

        wait_until(has_commits, f"commits on the compute nodes {sorted(compute_indexes)}", timeout_seconds)

    def wait_for_full_service(self) -> None:
        """Waits until every node is ready, every compute node commits, and every engine serves a new commit."""

        wait_until(self.cluster.is_healthy, "every node to be ready", RECOVERY_TIMEOUT_SECONDS)
        first_index = len(self.history.snapshots)
        self.wait_for_commits(set(range(self.compute_count)))
        self.cluster.wait_for_fold(RECOVERY_TIMEOUT_SECONDS)
        wait_until(
            lambda: {snapshot.engine for snapshot in self.history.snapshots[first_index:]} == set(ENGINES),
            "a snapshot from every engine",
            RECOVERY_TIMEOUT_SECONDS,
        )

    def raise_client_failure(self) -> None:
        """A client thread ends early only if a reply had an impossible shape, such as no row for an account."""
        for future in self.futures:
            if future.done():
                future.result()

    def wait_for_clients(self) -> None:
        """After a timeout, prints the threads' stacks and the running statements, to identify the blocked client."""
        for future in self.futures:
            try:
                future.result(RECOVERY_TIMEOUT_SECONDS)
            except TimeoutError:
                for frame in sys._current_frames().values():
                    print("".join(traceback.format_stack(frame)))
                print(*self.cluster.query(ACTIVITY_QUERY), sep="\n")
                raise

    def read_final_state(self) -> None:
        self.cluster.tier(evict=True)
        columns = "session, sequence, source, target, amount, source_version, target_version, ticket"
        self.history.sale_total_errors.append(int(self.cluster.query(TOTAL_ERROR_QUERY)[0][0]))
        for engine in ENGINES:
            rows = self.cluster.query("SELECT token FROM sales", engine)
            self.history.final_sale_tokens[engine] = [token for (token,) in rows]
            rows = self.cluster.query(f"SELECT {columns} FROM transfers", engine)
            self.history.final_rows[engine] = [TransferRow(TransferKey(*row[:2]), *row[2:]) for row in rows]
            start_time = time.monotonic()
            rows = self.cluster.query(FULL_SNAPSHOT_QUERY, engine)
            self.history.snapshots.append(create_snapshot(engine, start_time, time.monotonic(), rows))

    def scan_files_periodically(self) -> None:
        """Reads each Parquet file of the local object store once, before it can be collected."""
        seen_paths: set[Path] = set()
        is_stopped = False
        while not is_stopped:
            is_stopped = self.stop_event.wait(2)
            with suppress(FileNotFoundError):
                for path in set(self.cluster.list_objects("*.parquet")) - seen_paths:
                    self.history.keys_in_files += read_marked_keys(path)
                    seen_paths.add(path)


def read_marked_keys(path: Path) -> list[TransferKey]:
    with path.open("rb") as stream:
        parquet_file = pyarrow.parquet.ParquetFile(stream)
        names = [field.name for field in parquet_file.schema_arrow if field.type == pyarrow.string()]
        columns = parquet_file.read(names, use_threads=False).columns
    values = (value or "" for column in columns for value in column.unique().to_pylist())
    matches = (re.fullmatch(r"transfer-(\d+)-(\d+)", value) for value in values)
    return [TransferKey(int(match[1]), int(match[2])) for match in matches if match]


@contextmanager
def record_history(
    cluster: Cluster, seed: int = 0, evicts_periodically: bool = True, offloads_reports: bool = False
) -> Iterator[Recorder]:
    """Runs the clients during the block, which must repair its faults, and then checks their history.

    The history is written to `history.json` in the cluster's directory if anything fails.
    """
    counts = {"account_count": ACCOUNT_COUNT, "bulk_row_count": BULK_ROW_COUNT, "item_count": ITEM_COUNT}
    counts["product_count"] = PRODUCT_COUNT
    variables = [f"--variable={name}={count}" for name, count in counts.items()]
    cluster.run_psql(*variables, f"--file={Path(__file__).with_name('schema.sql')}")
    cluster.tier()
    cluster.flight_timeout_seconds = FLIGHT_TIMEOUT_SECONDS
    recorder = Recorder(cluster, seed)
    clients = list(recorder.create_clients(offloads_reports))
    executor = ThreadPoolExecutor(len(clients) + 2)
    try:
        recorder.futures += [executor.submit(recorder.run_client, *client) for client in clients]
        recorder.futures.append(executor.submit(recorder.scan_files_periodically))
        if evicts_periodically:
            recorder.futures.append(executor.submit(recorder.evict_periodically))
        recorder.wait_for_full_service()
        yield recorder
        recorder.wait_for_full_service()
        recorder.stop_event.set()
        recorder.wait_for_clients()
        recorder.read_final_state()
        if violations := check_history(recorder.history):
            raise AssertionError(f"{len(violations)} violations:\n" + "\n".join(violations[:20]))
    except BaseException:
        recorder.stop_event.set()
        recorder.history.write_json(cluster.directory / "history.json")
        raise
    finally:
        # After a failure a client may be blocked until the cluster stops.
        executor.shutdown(wait=False)
