"""The gateway's event loops poll only while they have work."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, wait_until

LOOP_COUNT = 4
SAMPLE_SECONDS = 2


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.gateway_threads": LOOP_COUNT}, computes=1)


def list_threads(cluster: Cluster, name: str) -> list[Path]:
    def has_name(thread_directory: Path) -> bool:
        try:
            return (thread_directory / "comm").read_text().strip() == name
        except (FileNotFoundError, ProcessLookupError):
            return False

    return list(filter(has_name, Path(f"/proc/{cluster.get_node_status('compute-0')['pid']}/task").iterdir()))


def measure_core_share(threads: list[Path]) -> float:
    def read_cpu_seconds() -> float:
        return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9

    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds()
    time.sleep(SAMPLE_SECONDS)
    return (read_cpu_seconds() - start_cpu_seconds) / (time.monotonic() - start_time)


def test_idle_gateway_sleeps(shared_cluster: Cluster) -> None:
    def insert_rows(client_index: int) -> None:
        with shared_cluster.connect_postgres() as connection:
            for row_index in range(50):
                connection.execute("INSERT INTO events VALUES (%s, %s)", (client_index, row_index))

    shared_cluster.query("CREATE TABLE events (client_index int, row_index int, PRIMARY KEY (client_index, row_index))")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(insert_rows, range(8)))
    loops, storage_threads = (list_threads(shared_cluster, name) for name in ("gateway", "gateway-storage"))
    assert (len(loops), len(storage_threads)) == (LOOP_COUNT, 1)
    with shared_cluster.connect_postgres():
        wait_until(lambda: measure_core_share(loops) / LOOP_COUNT < 0.01, "the mean loop to use under 1% of a core")
        # This thread sends the heartbeats and probes, whose system calls are slow on a loaded machine.
        wait_until(lambda: measure_core_share(storage_threads) < 0.1, "the storage thread to use under 10% of a core")
