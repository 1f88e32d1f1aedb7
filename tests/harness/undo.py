"""A small load and the comparisons that the tests of undo and of branches share."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness.cluster import Cluster
from harness.engines import ENGINES, Row

SMALL_TOPOLOGY = {"computes": 1, "log_nodes": 1, "page_servers": 1}
LOAD_INTERVAL_SECONDS = 0.02


@contextmanager
def run_load(cluster: Cluster) -> Iterator[None]:
    """Keeps inserting and updating rows of `load`, so that most times are inside a fold."""
    cluster.query("CREATE TABLE IF NOT EXISTS load (id int PRIMARY KEY, version int)")
    is_stopped = threading.Event()

    def write_rows() -> None:
        with cluster.connect_postgres() as connection:
            while not is_stopped.wait(LOAD_INTERVAL_SECONDS):
                connection.execute(
                    "INSERT INTO load VALUES (random(1, 50), 0) ON CONFLICT (id) DO UPDATE SET version = random(1, 9)"
                )

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_rows)
        try:
            yield
        finally:
            is_stopped.set()
        writer.result()


def read_clock(cluster: Cluster) -> str:
    return str(cluster.query("SELECT clock_timestamp()::text")[0][0])


def check_engines(cluster: Cluster, sql: str, expected: list[Row]) -> None:
    cluster.tier(evict=True)
    for engine in ENGINES:
        assert cluster.query(sql, engine) == expected, engine
