"""The `waterline` command, as an operator uses it."""

import csv
import io
import os
import socket
import stat
from contextlib import suppress

import psutil
import psycopg
import pytest

from harness import Cluster, CommandError, reserve_ports


def list_processes(cluster):
    processes = [psutil.Process(node["pid"]) for node in cluster.get_status()["nodes"]]
    return processes + [child for process in processes for child in process.children(recursive=True)]


def has_exited(process):
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_status_gives_working_connection_settings(shared_cluster):
    status = shared_cluster.get_status()
    assert status["problems"] == []
    assert {node["state"] for node in status["nodes"]} == {"running"}
    assert [node["leader"] for node in status["nodes"] if node["role"] == "log"].count(True) == 1
    assert all(node["name"].startswith(node["role"]) for node in status["nodes"])
    assert status["iceberg"]["uri"] == shared_cluster.get_catalog_uri()
    assert len(status["postgres_urls"]) == 2
    password = shared_cluster.get_config()["credentials"]["postgres_password"]
    for url in status["postgres_urls"]:
        with psycopg.connect(url, password=password) as connection:
            assert connection.execute("SELECT waterline.current_lsn()").fetchone()[0] >= status["commit_lsn"]
    assert shared_cluster.run_command("status").startswith("The cluster is healthy.")


def test_defaults_keep_secrets_private_and_listeners_on_loopback(shared_cluster):
    config = shared_cluster.get_config()
    keys = (config["object_store"][name]["secret_access_key"] for name in ("read_write", "read_only"))
    secrets = [*config["credentials"].values(), *keys]
    processes = list_processes(shared_cluster)
    texts = []
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            texts.append(" ".join(process.cmdline()))
    texts += [shared_cluster.read_log(name) for name in shared_cluster.get_node_names()]
    texts.append(shared_cluster.send_request(config["node"][0]["admin_address"], "/cluster"))
    texts.append(shared_cluster.run_command("status", "--json"))
    assert not any(secret in text for secret in secrets for text in texts)
    assert stat.S_IMODE(shared_cluster.config_path.stat().st_mode) == 0o600

    pids = {process.pid for process in processes}
    listeners = [item for item in psutil.net_connections() if item.pid in pids and item.status == psutil.CONN_LISTEN]
    assert {listener.laddr.ip for listener in listeners} == {"127.0.0.1"}
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        shared_cluster.connect_postgres(password="incorrect")


def test_query_prints_csv_at_any_position(shared_cluster):
    shared_cluster.query(
        "CREATE TABLE notes (id integer PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'a,\"b\"')"
    )
    lsn = shared_cluster.get_current_lsn()
    shared_cluster.query("DELETE FROM notes")

    def run_query(*options):
        text = shared_cluster.run_command("query", "--format", "csv", *options, "-- comment\nSELECT * FROM notes")
        return list(csv.reader(io.StringIO(text)))

    assert run_query() == [["id", "body"]]
    assert run_query("--at-lsn", lsn) == [["id", "body"], ["1", 'a,"b"']]
    with pytest.raises(CommandError, match="absent_table"):
        shared_cluster.run_command("query", "SELECT * FROM absent_table")


def test_status_follows_each_node_command(cluster):
    cluster.pause_node("compute-0")
    cluster.kill_node("log-0", "log-1", "transcoder-0")
    status = cluster.get_status()
    states = {node["name"]: node["state"] for node in status["nodes"]}
    assert (states["compute-0"], states["log-0"], states["transcoder-0"]) == ("paused", "stopped", "stopped")
    assert status["commit_lsn"] is None
    assert "The log has no leader" in status["problems"][0]
    assert any(problem.startswith("No transcoder node is running") for problem in status["problems"])
    with pytest.raises(CommandError, match="not healthy after 1s"):
        cluster.run_command("status", "--wait", 1)

    cluster.resume_node("compute-0")
    cluster.restart_node("log-0", "log-1", "transcoder-0")
    old_pid = cluster.get_node_status("pageserver-1")["pid"]
    cluster.restart_node("pageserver-1")
    assert cluster.get_node_status("pageserver-1")["pid"] != old_pid
    assert cluster.run_command("status", "--wait", 120).startswith("The cluster is healthy.")

    with pytest.raises(CommandError, match='no node is named "log-9"; the nodes are compute-0'):
        cluster.kill_node("log-9")


def test_stop_leaves_no_process_and_start_keeps_options(start_cluster):
    cluster = start_cluster({"settings.fold_interval_ms": 700}, computes=1, object_store_latency_ms=3)
    cluster.query("CREATE TABLE kept AS SELECT 42 AS answer")
    config, processes = cluster.get_config(), list_processes(cluster)
    cluster.start()
    assert not has_exited(processes[0])

    cluster.pause_node("compute-0")
    cluster.stop()
    assert all(map(has_exited, processes))
    assert {node["state"] for node in cluster.get_status()["nodes"]} == {"stopped"}

    cluster.start()
    assert cluster.get_config() == config
    cluster.start(computes=2)
    assert cluster.query("SELECT answer FROM kept", compute_index=1) == [(42,)]
    with pytest.raises(CommandError, match="this cluster has 3 log nodes"):
        cluster.start(log_nodes=5)
    with pytest.raises(CommandError, match="settings: unknown field, expected one of `fold_interval_ms`"):
        cluster.start({"settings.fold_interval": 1})
    assert cluster.query("SELECT answer FROM kept") == [(42,)]


def test_start_names_a_port_in_use_and_stops_the_other_nodes(tmp_path):
    cluster = Cluster(tmp_path / "with space and 'quote'")
    with reserve_ports() as base_port:
        with socket.create_server(("127.0.0.1", base_port + 5)), pytest.raises(CommandError, match=f"{base_port + 5}"):
            cluster.start(base_port=base_port)
        assert {node["state"] for node in cluster.get_status()["nodes"]} == {"stopped"}
        try:
            cluster.start()
            assert cluster.query("SELECT 1") == [(1,)]
        finally:
            cluster.stop()


def test_command_on_a_directory_without_a_cluster_says_so(tmp_path):
    with pytest.raises(CommandError, match="has no cluster"):
        Cluster(tmp_path).get_status()
    assert os.listdir(tmp_path) == []
