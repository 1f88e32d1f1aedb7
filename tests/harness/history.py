"""A cold table of orders, and the load and measurements that tests of large histories share."""

import json
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

from harness.cluster import Cluster
from harness.engines import ENGINES

SMALL_TOPOLOGY = {"log_nodes": 1, "page_servers": 2, "computes": 1}
GET_METRIC = 'waterline_object_store_requests_total{operation="get"}'
READ_BYTES_METRIC = "waterline_column_read_bytes_total"
CHUNK_ROW_COUNT = 50_000


class ColdOrders:
    """The table `orders`, compacted and evicted, with the number of refunds that each row must have."""

    def __init__(self, cluster: Cluster, row_count: int, note_bytes: int, id_step: int = 1) -> None:
        """`note_bytes`, a multiple of 64, is the incompressible size of a row. Ids are multiples of `id_step`."""
        self.id_step = id_step
        self.cluster = cluster
        self.refund_counts = [0] * row_count
        self.random = random.Random(1)
        note = " || ".join(f"sha512(int8send(id * 64 + {index}))" for index in range(note_bytes // 64))
        cluster.query("CREATE TABLE orders (id bigint PRIMARY KEY, refund_count int, note bytea)")
        for first_id in range(0, row_count, CHUNK_ROW_COUNT):
            ids = f"generate_series({first_id}::bigint, {min(first_id + CHUNK_ROW_COUNT, row_count) - 1})"
            cluster.query(f"INSERT INTO orders SELECT id * {id_step}, 0, {note} FROM {ids} AS id")
        cluster.query("ANALYZE orders")
        cluster.run_command("tier", "--compact", "--evict")

    def refund_orders(self, order_count: int) -> None:
        indexes = self.random.sample(range(len(self.refund_counts)), order_count)
        ids = [index * self.id_step for index in indexes]
        with self.cluster.connect_postgres() as connection:
            connection.execute("SET enable_seqscan = off")
            connection.execute("UPDATE orders SET refund_count = refund_count + 1 WHERE id = ANY (%s::bigint[])", [ids])
        for index in indexes:
            self.refund_counts[index] += 1

    def check_refunds(self) -> None:
        """Folds the log, and compares the rows in each engine with the committed refunds."""
        self.cluster.tier()
        row_count = len(self.refund_counts)
        expected_rows = [(index * self.id_step, count) for index, count in enumerate(self.refund_counts) if count]
        refunds_sql = "SELECT id, refund_count FROM orders WHERE refund_count > 0 ORDER BY id"
        for engine in ENGINES:
            assert self.cluster.query("SELECT count(*), count(DISTINCT id) FROM orders", engine) == [(row_count,) * 2]
            assert self.cluster.query(refunds_sql, engine) == expected_rows

    def list_data_files(self) -> list[dict[str, Any]]:
        return [file for file in list_files(self.cluster, "--table", "orders") if file["kind"] == "data"]

    def get_data_bytes(self) -> int:
        return sum(file["size_bytes"] for file in self.list_data_files())


def list_files(cluster: Cluster, *arguments: object) -> list[dict[str, Any]]:
    files: list[dict[str, Any]] = json.loads(cluster.run_command("files", "--json", *arguments))["files"]
    return files


def sum_role_metric(cluster: Cluster, role: str, name: str) -> float:
    return sum(cluster.get_metrics(node_name).get(name, 0) for node_name in cluster.get_node_names(role))


@contextmanager
def repeat_in_background(action: Callable[[], object]) -> Iterator[None]:
    """Calls `action` repeatedly until the block ends, and then raises its error, if any."""
    stop_event = threading.Event()

    def repeat_action() -> None:
        while not stop_event.wait(0.005):
            action()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            stop_event.set()
        future.result()
