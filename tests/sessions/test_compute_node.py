"""The compute role's supervision of PostgreSQL, and the rebuilding of its catalog."""

import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import psycopg
import pytest

from harness import Cluster, wait_until
from harness.processes import suspend_processes
from harness.sessions import get_process_id


def get_postmaster_pid(cluster: Cluster) -> int:
    return int((cluster.directory / "compute-0/postgres/postmaster.pid").read_text().splitlines()[0])


def is_running(pid: int) -> bool:
    try:
        return "\tZ" not in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_postgres_is_rebuilt_after_a_crash_and_dies_with_its_node(start_cluster):
    cluster: Cluster = start_cluster({"compute.postgres_settings": ["max_connections = 77"]})
    cluster.query("CREATE TABLE survivor AS SELECT 1 AS id")
    assert cluster.query("SHOW max_connections") == [("77",)]
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect_postgres(password="incorrect")
    crashed_pid = get_postmaster_pid(cluster)
    with cluster.connect_postgres() as connection:
        os.kill(get_process_id(connection), signal.SIGKILL)
        wait_until(lambda: not is_running(crashed_pid), "PostgreSQL to stop")
    assert wait_until(lambda: cluster.query("TABLE survivor"), ignored_errors=(psycopg.OperationalError,)) == [(1,)]
    postmaster_pid = get_postmaster_pid(cluster)
    os.kill(next(node["pid"] for node in cluster.get_status()["nodes"] if node["name"] == "compute-0"), signal.SIGKILL)
    wait_until(lambda: not is_running(postmaster_pid), "PostgreSQL to follow its supervisor")


def test_empty_node_joins_after_a_long_history(cluster: Cluster, is_full_size: bool):
    table_count = 1000 if is_full_size else 30
    cluster.kill_node("compute-1")
    cluster.delete_node_data("compute-1")
    with cluster.connect_postgres() as connection:
        for index in range(table_count):
            connection.execute(f"CREATE TABLE table_{index} (id serial PRIMARY KEY, name text UNIQUE, unused int)")
            connection.execute(f"ALTER TABLE table_{index} DROP unused, ADD added int DEFAULT {index}")
    cluster.tier(evict=True)
    cluster.restart_node("compute-1")
    sql = "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'"
    assert cluster.query(sql, compute_index=1) == [(table_count,)]
    assert cluster.query("INSERT INTO table_7 DEFAULT VALUES RETURNING *", compute_index=1) == [(1, None, 7)]


def test_postgres_under_a_private_directory_reads_no_other_file(tmp_path):
    if os.geteuid() != 0:
        pytest.skip("only root runs PostgreSQL as another user")
    tmp_path.chmod(0o700)
    (tmp_path / "notes.txt").write_text("private")
    with Cluster.create(tmp_path / "cluster", computes=1) as cluster:
        [(process_status,)] = cluster.query("SELECT pg_read_file('/proc/self/status')")
        assert "CapPrm:\t0000000000000000" in process_status
        for path in (tmp_path / "notes.txt", cluster.config_path):
            with pytest.raises(psycopg.errors.UndefinedFile):
                cluster.query(f"SELECT pg_read_file('{path}')")


def test_immediate_shutdown_reports_no_error_for_a_commit_in_progress(start_cluster):
    cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE counters (id integer PRIMARY KEY, value integer); INSERT INTO counters VALUES (1, 0)")
    update = "UPDATE counters SET value = value + 1 WHERE id = 1"
    with cluster.connect_postgres() as connection, ThreadPoolExecutor() as executor:
        for _ in range(20):
            connection.execute(update)
        connection.execute("SET log_statement = 'all'")
        backend = psutil.Process(get_process_id(connection))
        cluster.pause_node(*cluster.get_node_names("log"))
        result = executor.submit(connection.execute, update)
        wait_until(lambda: update in cluster.read_log("compute-0"), "the statement to start")
        wait_until(lambda: backend.status() == psutil.STATUS_SLEEPING, "the statement to wait for the log")
        backend.send_signal(signal.SIGQUIT)
        assert result.exception().sqlstate is None


def test_abandoned_gateway_connections_do_not_delay_the_next(start_cluster) -> None:
    """A backend whose statement times out while it connects leaves one, and then connects again."""
    cluster: Cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY)")
    [socket_path] = (cluster.directory / "compute-0").rglob("gateway.sock")
    cluster.pause_node("compute-0")
    for _ in range(1000):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(socket_path))
    cluster.resume_node("compute-0")
    with cluster.connect_postgres(options="-c statement_timeout=60s") as session:
        assert session.execute("SELECT count(*) FROM items").fetchall() == [(0,)]


def test_outdated_password_is_not_printed(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    password = cluster.get_config()["credentials"]["postgres_password"]
    assert password in cluster.run_command("status")
    cluster.query("ALTER ROLE postgres PASSWORD 'other'")
    for output in (
        cluster.run_local("start"),
        cluster.run_command("status"),
        cluster.run_command("connect", "postgres"),
    ):
        assert password not in output
        assert "postgres_password is out of date" in output


def test_status_reports_a_frozen_postgres(start_cluster):
    cluster: Cluster = start_cluster(computes=1)
    postmaster_pid = get_postmaster_pid(cluster)
    suspend_processes(postmaster_pid)
    try:
        wait_until(lambda: "PostgreSQL has not answered" in str(cluster.get_status()["problems"]))
        assert not cluster.is_healthy()
    finally:
        os.kill(postmaster_pid, signal.SIGCONT)
    wait_until(lambda: cluster.is_healthy() and not cluster.get_status()["problems"])
