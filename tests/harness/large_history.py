"""Loads a history of any size through all compute nodes, in chunks that an interrupted load does not repeat."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import psycopg

from harness.cluster import Cluster
from harness.engines import Row
from harness.paths import WORKLOAD_DIRECTORY

KEY_TYPES = ("bigint", "uuid")
# The factor of the workload's permutations, a prime.
PERMUTATION_FACTOR = 2654435761
MAX_ATTEMPT_COUNT = 100
PROGRESS_INTERVAL_CHUNK_COUNT = 100


@dataclass(frozen=True)
class LargeHistory:
    order_count: int
    customer_count: int
    key_type: str = "bigint"
    chunk_row_count: int = 100_000

    def iter_chunk_calls(self) -> Iterator[str]:
        counts = (self.order_count, self.customer_count)
        inverses = tuple(pow(PERMUTATION_FACTOR, -1, count) for count in counts)
        yield "CALL pg_temp.insert_products()"
        for table, row_count, arguments in (
            ("customers", self.customer_count, counts + inverses),
            ("orders", self.order_count, counts),
        ):
            for first_number in range(1, row_count + 1, self.chunk_row_count):
                last_number = min(first_number + self.chunk_row_count - 1, row_count)
                yield f"CALL pg_temp.insert_{table}{(first_number, last_number, *arguments)}"


def create_schema_if_absent(cluster: Cluster, history: LargeHistory) -> None:
    if cluster.query("SELECT to_regclass('loaded_chunks')") == [(None,)]:
        cluster.run_psql(
            "--single-transaction",
            f"--variable=order_count={history.order_count}",
            f"--variable=customer_count={history.customer_count}",
            *(f"--file={WORKLOAD_DIRECTORY / name}" for name in ("schema.sql", f"large/{history.key_type}_keys.sql")),
            "--command=CREATE TABLE loaded_chunks (call text PRIMARY KEY)",
        )


def load_chunks(cluster: Cluster, compute_index: int, calls: Iterator[tuple[int, str]]) -> None:
    """A chunk's row in `loaded_chunks` commits with it, which also settles a commit whose reply was lost."""
    start_time = time.monotonic()
    connection = None
    for chunk_index, call in calls:
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            try:
                connection = connection or connect_loader(cluster, compute_index)
                with connection.transaction():
                    if connection.execute(
                        "INSERT INTO loaded_chunks VALUES (%s) ON CONFLICT DO NOTHING", [call]
                    ).rowcount:
                        connection.execute(call)
                break
            except psycopg.OperationalError as error:
                if attempt_index == MAX_ATTEMPT_COUNT - 1:
                    raise
                print(f"  retrying {call}: {error}", flush=True)
                connection = None if connection is None or connection.closed else connection
                time.sleep(1)
        if chunk_index > 0 and chunk_index % PROGRESS_INTERVAL_CHUNK_COUNT == 0:
            print(f"  {time.monotonic() - start_time:4.0f} s  {call}", flush=True)
    if connection:
        connection.close()


def connect_loader(cluster: Cluster, compute_index: int) -> psycopg.Connection[Row]:
    connection = cluster.connect_postgres(compute_index)
    connection.execute("SET jit = off; SET work_mem = '64MB'")
    for name in ("generators.sql", "large/chunks.sql"):
        connection.execute((WORKLOAD_DIRECTORY / name).read_text())
    return connection


def load_large_history(cluster: Cluster, history: LargeHistory, session_count: int) -> None:
    create_schema_if_absent(cluster, history)
    loaded_calls = {call for (call,) in cluster.query("SELECT call FROM loaded_chunks")}
    calls = list(history.iter_chunk_calls())
    if foreign_calls := loaded_calls - set(calls):
        raise ValueError(f"the cluster has a history of another size, which was loaded by {min(foreign_calls)}")
    pending_calls = iter([(index, call) for index, call in enumerate(calls) if call not in loaded_calls])
    compute_count = len(cluster.get_node_names("compute"))
    with ThreadPoolExecutor(session_count) as executor:
        list(
            executor.map(lambda index: load_chunks(cluster, index % compute_count, pending_calls), range(session_count))
        )
    cluster.query("ANALYZE customers, products, orders, order_lines, refunds")
