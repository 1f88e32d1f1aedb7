"""CREATE DATABASE and short sessions in its template, such as those of `waterline verify`, must both succeed."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster

XFAIL_REASON = (
    "other: A short session that logs in to the template during CREATE DATABASE, as `waterline verify` does, fails "
    "the statement with 55006, or is itself terminated with `terminating connection due to administrator command`."
)
DURATION_SECONDS = 20


def create_databases_beside_logins(cluster: Cluster, login_database: str) -> None:
    stop_event = threading.Event()

    def run_sessions() -> None:
        while not stop_event.is_set():
            assert cluster.run_psql("-c", "SELECT 1", database=login_database) == "1\n"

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


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_logins_to_template(start_cluster) -> None:
    create_databases_beside_logins(start_cluster(computes=1), "template1")


def test_logins_to_other_database_control(start_cluster) -> None:
    create_databases_beside_logins(start_cluster(computes=1), "postgres")
