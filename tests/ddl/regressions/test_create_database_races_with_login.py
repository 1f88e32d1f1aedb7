"""CREATE DATABASE and short sessions in its template, such as those of `waterline verify`, must both succeed."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster

DURATION_SECONDS = 10


def create_databases_beside_logins(cluster: Cluster, login_compute_index: int) -> None:
    stop_event = threading.Event()

    def run_sessions() -> None:
        while not stop_event.is_set():
            assert cluster.run_psql("-c", "SELECT 1", compute_index=login_compute_index, database="template1") == "1\n"

    with ThreadPoolExecutor(1) as executor:
        sessions = executor.submit(run_sessions)
        deadline = time.monotonic() + DURATION_SECONDS
        try:
            while time.monotonic() < deadline and not sessions.done():
                cluster.query("CREATE DATABASE scratch")
                cluster.query("DROP DATABASE scratch")
        finally:
            stop_event.set()
        sessions.result()


@pytest.mark.parametrize("login_compute_index", [0, 1])
def test_logins_to_template(shared_cluster: Cluster, login_compute_index: int) -> None:
    create_databases_beside_logins(shared_cluster, login_compute_index)
