"""Clusters and observations that the tests of bulk jobs share."""

import json
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness.cluster import Cluster
from harness.engines import ENGINES, Row

LOG_BUDGET_BYTES = 16 << 20
SMALL_LOG = {"log.disk_budget": LOG_BUDGET_BYTES, "settings.fold_interval_ms": 200}


def disable_bulk_loads(cluster: Cluster) -> None:
    """Makes later sessions send large loads as intents, which keeps their rows on the page servers."""
    cluster.query("ALTER DATABASE postgres SET waterline.bulk_load_threshold = -1")


def sum_metric(cluster: Cluster, role: str, name: str) -> float:
    return sum(cluster.get_metrics(node_name).get(name, 0) for node_name in cluster.get_node_names(role))


def count_file_transfers(cluster: Cluster) -> float:
    """Returns the number of transactions that have begun to send column files."""
    return sum_metric(cluster, "compute", 'waterline_client_fast_paths_total{path="bulk_load"}')


def count_staged_bytes(cluster: Cluster) -> float:
    return sum_metric(cluster, "transcoder", "waterline_fold_staged_bytes_total")


def count_table_objects(cluster: Cluster, table: str) -> int:
    """Returns the number of objects in the bucket under the current storage of `table`, staged ones included."""
    [(storage_id,)] = cluster.query(f"SELECT relfilenode::bigint FROM pg_class WHERE oid = '{table}'::regclass")
    return len(cluster.list_objects(f"tables/{storage_id}/*/*"))


def list_file_lsns(cluster: Cluster, table: str) -> set[int]:
    files = json.loads(cluster.run_command("files", "--table", table, "--json"))["files"]
    return {file[bound] for file in files for bound in ("min_lsn", "max_lsn")}


def check_all_engines(cluster: Cluster, sql: str, expected_rows: list[Row]) -> None:
    for engine in ENGINES:
        if engine == "duckdb":
            cluster.tier()
        assert cluster.query(sql, engine) == expected_rows, engine


@contextmanager
def commit_short_transactions(cluster: Cluster) -> Iterator[None]:
    """Inserts single rows until the block ends, and raises the first error."""
    cluster.query("CREATE TABLE IF NOT EXISTS new_orders (id bigserial PRIMARY KEY, note text)")
    stop_event = threading.Event()

    def insert_rows() -> None:
        with cluster.connect_postgres() as connection:
            while not stop_event.wait(0.005):
                connection.execute("INSERT INTO new_orders (note) VALUES ('new')")

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(insert_rows)
        try:
            yield
        finally:
            stop_event.set()
        future.result()
