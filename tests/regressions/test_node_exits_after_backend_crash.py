"""A compute node rebuilds PostgreSQL after a backend's crash, also while clients log in or a commit waits."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
import psycopg
import pytest

from harness import Cluster
from harness.polling import wait_until


def crash_backend_during_log_outage(cluster: Cluster, has_waiting_commit: bool) -> None:
    cluster.query("CREATE TABLE events (id int)")
    node_process = psutil.Process(cluster.get_node_status("compute-0")["pid"])
    log_nodes = cluster.get_node_names("log")
    connection = cluster.connect_postgres(0)
    connection.execute("BEGIN; INSERT INTO events VALUES (1)")
    backends = [child for child in node_process.children(recursive=True) if child.ppid() != node_process.pid]
    with ThreadPoolExecutor(1) as executor:
        cluster.pause_node(*log_nodes)
        if has_waiting_commit:
            executor.submit(connection.execute, "COMMIT")
        # A message first waits up to 5 s for the node's catalog lease.
        time.sleep(7)
        # PostgreSQL ends all its backends after the crash of any one.
        next(backend for backend in reversed(backends) if backend.is_running()).kill()
        time.sleep(15)
        cluster.resume_node(*log_nodes)
    assert cluster.get_node_status("compute-0")["state"] != "stopped", cluster.read_log("compute-0")[-400:]
    wait_until(cluster.is_healthy, "a healthy cluster", 60)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_node_survives_a_backend_crash_during_logins(cluster: Cluster):
    node_process = psutil.Process(cluster.get_node_status("compute-0")["pid"])
    connections = []

    def open_connections(deadline: float) -> None:
        while time.monotonic() < deadline:
            with suppress(psycopg.OperationalError):
                connections.append(cluster.connect_postgres(0, connect_timeout=5))

    for _ in range(3):
        cluster.query("SELECT 1")
        backends = [child for child in node_process.children(recursive=True) if child.ppid() != node_process.pid]
        with ThreadPoolExecutor(8) as executor:
            executor.map(open_connections, [time.monotonic() + 1] * 8)
            time.sleep(0.2)
            max(backends, key=lambda backend: backend.create_time()).kill()
        time.sleep(10)
        assert cluster.get_node_status("compute-0")["state"] != "stopped", cluster.read_log("compute-0")[-400:]
        wait_until(cluster.is_healthy, "a healthy cluster", 60)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_node_survives_a_backend_crash_while_a_commit_waits(cluster: Cluster):
    crash_backend_during_log_outage(cluster, has_waiting_commit=True)


def test_node_survives_a_backend_crash_without_a_waiting_commit_control(cluster: Cluster):
    crash_backend_during_log_outage(cluster, has_waiting_commit=False)
