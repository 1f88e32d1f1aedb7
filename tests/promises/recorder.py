"""Runs the clients of the feature history against a cluster."""

import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import psycopg

from faults.history import ClientError
from faults.recorder import ERROR_DELAY_SECONDS, RECOVERY_TIMEOUT_SECONDS
from harness import ENGINES, Cluster, CommandError, wait_until
from promises import clients
from promises.feed_reader import FeedReader
from promises.model import COUNTER_COUNT, LOAD_COUNT, CounterState, History, Read, Write

# Each client of a compute node, with its delay between operations in seconds.
NODE_CLIENTS: list[tuple[type[clients.Client], float]] = [
    *[(clients.Writer, 0.005)] * 8,
    *[(clients.BlockWriter, 0.005)] * 4,
    (clients.SlowBlockWriter, 5),
    (clients.KeyReader, 0.003),
    (clients.TicketReader, 0.01),
    (clients.ReportReader, 0.3),
    (clients.NotificationReader, 0.05),
    (clients.LoadReader, 0.2),
]
RECOVERY_COMMIT_COUNT = 50


class Evictor(clients.Client):
    def run_operation(self) -> None:
        with suppress(CommandError):
            self.cluster.run_command("tier", "--evict", "--timeout=3")


class Recorder:
    """Implements `faults.injector.ServiceMonitor`."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.history = cluster, History()
        self.compute_indexes = set(range(len(cluster.get_node_names("compute"))))
        self.futures: list[Future[None]] = []

    def run_client(self, client: clients.Client, delay_seconds: float, stop_event: threading.Event) -> None:
        with closing(client):
            while not stop_event.wait(delay_seconds):
                try:
                    client.run_operation()
                except (psycopg.Error, CommandError) as error:
                    sqlstate = error.sqlstate if isinstance(error, psycopg.Error) else None
                    self.history.errors.append(
                        ClientError(time.monotonic(), type(client).__name__, sqlstate, str(error))
                    )
                    time.sleep(ERROR_DELAY_SECONDS)

    def record_event(self, description: str) -> None:
        self.history.events.append((time.monotonic(), description))
        print(f"{time.monotonic():.1f} {len(self.history.writes)} writes: {description}", flush=True)

    def wait_for_commits(self, compute_indexes: set[int], timeout_seconds: float) -> None:
        first_index = len(self.history.writes)

        def has_commits() -> bool:
            for future in filter(Future.done, self.futures):
                future.result()
            writes = self.history.writes[first_index:]
            counts = Counter(write.compute_index for write in writes if write.outcome == "committed")
            return all(counts[index] >= RECOVERY_COMMIT_COUNT for index in compute_indexes)

        wait_until(has_commits, f"commits on the compute nodes {sorted(compute_indexes)}", timeout_seconds)

    def wait_for_full_service(self) -> None:
        wait_until(self.cluster.is_healthy, "every node to be ready", RECOVERY_TIMEOUT_SECONDS)
        self.wait_for_commits(self.compute_indexes, RECOVERY_TIMEOUT_SECONDS)

    def wait_for_long_lock(self) -> str:
        """Waits until a new slow block holds its lock, and returns the name of its compute node."""
        first_index = len(self.history.writes)

        def find_holder() -> Write | None:
            blocks = (write for write in self.history.writes[first_index:] if write.form == "slow block")
            return next((write for write in blocks if write.locked_state and write.end_time > time.monotonic()), None)

        holder = wait_until(find_holder, "a long lock", RECOVERY_TIMEOUT_SECONDS)
        return self.cluster.get_node_names("compute")[holder.compute_index]

    def read_final_state(self) -> None:
        self.cluster.tier(evict=True)
        for engine in ENGINES:
            start_time = time.monotonic()
            states = [CounterState(*row) for row in self.cluster.query(clients.REPORT_QUERY, engine)]
            self.history.reads.append(Read("report", start_time, time.monotonic(), states))
            self.history.final_tokens[engine] = [
                row[0] for row in self.cluster.query("SELECT token FROM events", engine)
            ]
        with suppress(TimeoutError):
            # The checker reports what is missing.
            event_count = len(self.history.final_tokens["postgres"])
            wait_until(lambda: len(self.history.feed) >= event_count, "the end of the feed", RECOVERY_TIMEOUT_SECONDS)


@contextmanager
def record_history(cluster: Cluster, seed: int) -> Iterator[Recorder]:
    """Runs the clients during the block, which must repair its faults. Saves the history in `history.json`."""
    variables = [f"--variable=counter_count={COUNTER_COUNT}", f"--variable=load_count={LOAD_COUNT}"]
    cluster.run_psql(*variables, f"--file={Path(__file__).with_name('schema.sql')}")
    recorder, generator = Recorder(cluster), random.Random(seed)
    executor, client_stop_event, feed_stop_event = ThreadPoolExecutor(100), threading.Event(), threading.Event()

    def start_client(client_class: type[clients.Client], delay: float, index: int, event: threading.Event) -> None:
        client = client_class(cluster, recorder.history, random.Random(generator.random()), index)
        recorder.futures.append(executor.submit(recorder.run_client, client, delay, event))

    try:
        start_client(FeedReader, 0.05, 0, feed_stop_event)
        start_client(clients.Loader, 3, 0, client_stop_event)
        start_client(Evictor, 7, 0, client_stop_event)
        for index in recorder.compute_indexes:
            for client_class, delay_seconds in NODE_CLIENTS:
                start_client(client_class, delay_seconds, index, client_stop_event)
        recorder.wait_for_full_service()
        yield recorder
        recorder.wait_for_full_service()
        client_stop_event.set()
        for future in recorder.futures[1:]:
            future.result(RECOVERY_TIMEOUT_SECONDS)
        recorder.read_final_state()
        feed_stop_event.set()
        recorder.futures[0].result(RECOVERY_TIMEOUT_SECONDS)
    finally:
        client_stop_event.set()
        feed_stop_event.set()
        recorder.history.write_json(cluster.directory / "history.json")
        # After a failure a client may be blocked until the cluster stops.
        executor.shutdown(wait=False)
