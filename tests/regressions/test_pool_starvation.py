"""While short blocks use all of `max_backends`, every other session must get its turn."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster

MAX_BACKENDS = 20
QUEUE_WAIT_MS = 5000
TENANT_SQL = "SELECT set_config('app.tenant', '7', true)"
# The statement of the load, the `application_name` of the probe, and whether the probe logs in during the load.
CASES = {
    "session of another pool": ("SELECT 1", "worker", False),
    "new session without the custom parameter": (TENANT_SQL, "web", True),
    "login of a superuser": ("SELECT 1", "psql", True),
}


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": QUEUE_WAIT_MS}
    return start_cluster(settings, computes=1)


def run_probe_under_load(cluster: Cluster, client_count: int, sql: str, probe_name: str, is_new_login: bool) -> None:
    """Each block of the load lasts 50 ms, so 20 backends are released about 400 times a second."""
    stop_event = threading.Event()

    def run_client(connection: psycopg.Connection) -> None:
        with connection:
            while not stop_event.is_set():
                try:
                    connection.execute(sql)
                    time.sleep(0.05)
                    connection.commit()
                except psycopg.errors.SerializationFailure:
                    connection.rollback()

    probe = None if is_new_login else cluster.connect_postgres(application_name=probe_name)
    connections = [cluster.connect_postgres(autocommit=False, application_name="web") for _ in range(client_count)]
    for connection in connections:
        connection.execute(sql)
        connection.commit()
    with ThreadPoolExecutor(client_count) as executor:
        for connection in connections:
            executor.submit(run_client, connection)
        try:
            time.sleep(3)
            with probe or cluster.connect_postgres(application_name=probe_name) as connection:
                assert connection.execute("SELECT 1").fetchall() == [(1,)]
        finally:
            stop_event.set()


@pytest.mark.parametrize("case_name", CASES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_session_gets_a_backend(cluster: Cluster, case_name):
    run_probe_under_load(cluster, 3 * MAX_BACKENDS, *CASES[case_name])


@pytest.mark.parametrize("case_name", CASES)
def test_session_gets_a_backend_control(cluster: Cluster, case_name):
    run_probe_under_load(cluster, MAX_BACKENDS // 2, *CASES[case_name])
