"""A TLS cluster from `waterline config create`, with one `waterline machine` per loopback address."""

import os
import re
import signal
import subprocess
import sys
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psutil
import pytest

from harness import REPOSITORY_DIRECTORY, Cluster, CommandError, reserve_ports, wait_until, workload
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY
from harness.workload import LoadOptions, PgbenchRun

HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]


def create_config(path, *options):
    arguments = ["--config", path, "--hosts", ",".join(HOSTS), "--data-directory", path.parent, *options]
    run_process(WATERLINE_BINARY, "config", "create", *arguments)


def move_ports(path, base_port):
    path.write_text(re.sub(r':(65\d\d)"', lambda match: f':{int(match[1]) - 6540 + base_port}"', path.read_text()))


def is_healthy(cluster):
    return cluster.get_status()["problems"] == []


@pytest.fixture
def deployment(tmp_path):
    """Yields the cluster and its machines' processes."""
    with ExitStack() as stack:
        cluster = Cluster(tmp_path, tmp_path / "deployed.toml")
        create_config(cluster.config_path, "--object-store-host", HOSTS[0])
        move_ports(cluster.config_path, stack.enter_context(reserve_ports()))
        environment = os.environ | {"SSL_CERT_FILE": str(cluster.get_ca_path())}
        machines = []
        for host in HOSTS:
            command = [WATERLINE_BINARY, "machine", "--config", cluster.config_path, "--host", host]
            machines.append(stack.enter_context(subprocess.Popen(command, env=environment)))
            stack.callback(machines[-1].terminate)
        wait_until(lambda: is_healthy(cluster), "the deployed cluster")
        yield cluster, machines


def test_main_job_runs_over_tls_and_nodes_are_restarted(deployment):
    cluster, machines = deployment
    assert cluster.query("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()") == [(True,)]
    workload.load_history(cluster, 2000)
    cluster.tier(evict=True)
    with PgbenchRun.start(cluster, LoadOptions(2000, 2, client_count=6)) as run:
        run.wait_for_transactions()

    old_pid = next(node["pid"] for node in cluster.get_status()["nodes"] if node["name"] == "log-0")
    psutil.Process(old_pid).kill()
    wait_until(lambda: is_healthy(cluster), "the restarted node")
    assert old_pid not in [node["pid"] for node in cluster.get_status()["nodes"]]
    cluster.tier()
    workload.compare_reports(cluster)

    children = psutil.Process(machines[2].pid).children(recursive=True)
    machines[2].send_signal(signal.SIGTERM)
    assert machines[2].wait() == 0
    assert not psutil.wait_procs(children, timeout=30)[1]
    assert "log-2 does not answer" in " ".join(cluster.get_status()["problems"])
    workload.check_invariants(cluster, "postgres")


def test_stress_test_checks_the_records_of_two_client_machines(deployment):
    cluster, _ = deployment

    def run_step(*arguments):
        environment = os.environ | {"PYTHONPATH": str(REPOSITORY_DIRECTORY / "tests")}
        command = [sys.executable, "-m", "stress", *arguments, "--config", cluster.config_path]
        return run_process(*command, environment=environment)

    def record_machine(index):
        path = cluster.directory / f"{index}.zip"
        load = ["--duration=8", "--connections=6", "--processes=1", "--rate=200", "--snapshot-interval=1"]
        run_step("record", f"--machine={index}", f"--output={path}", *load, "--readers", "postgres", "catalog")
        return path

    run_step("prepare", "--orders=1000")
    with ThreadPoolExecutor() as executor:
        paths = list(executor.map(record_machine, range(2)))
    assert "No promise was broken" in run_step("check", *paths)


def test_reload_starts_added_nodes_and_stops_removed_ones(deployment):
    cluster, machines = deployment
    old_text = cluster.config_path.read_text()
    compactor_text = next(text for text in old_text.split("[[node]]") if '"compactor-0"' in text)
    cluster.config_path.write_text(
        old_text + "\n[[node]]" + compactor_text.replace("-0", "-2").replace(HOSTS[0], HOSTS[2])
    )
    machines[2].send_signal(signal.SIGHUP)
    wait_until(lambda: is_healthy(cluster), "the added node")
    [pid] = [node["pid"] for node in cluster.get_status()["nodes"] if node["name"] == "compactor-2"]

    cluster.config_path.write_text(old_text)
    machines[2].send_signal(signal.SIGHUP)
    wait_until(lambda: not psutil.pid_exists(pid), "the removed node to exit")
    assert is_healthy(cluster)


def test_admin_listener_with_tls_requires_the_monitoring_token(deployment):
    cluster, _ = deployment
    address, credentials = cluster.get_node_config("log-0")["admin_address"], cluster.get_config()["credentials"]
    assert "waterline_node_ready 1" in cluster.send_request(address, "/metrics", credentials["monitoring_token"])
    assert cluster.send_request(address, "/health") == "ready\n"
    for token in ("", credentials["analytics_token"]):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            cluster.send_request(address, "/metrics", token)


def test_new_certificate_keeps_the_authority(tmp_path):
    path = tmp_path / "cluster.toml"
    options = ["--endpoint", "https://s3.example.com", "--bucket", "orders"]
    create_config(path, *options)
    assert "REPLACE_WITH_READ_WRITE_KEY" in path.read_text()
    old_files = {file.name: file.read_bytes() for file in (tmp_path / "tls").iterdir()}
    run_process(WATERLINE_BINARY, "config", "certificates", "--config", path)
    changed_names = {name for name, content in old_files.items() if (tmp_path / "tls" / name).read_bytes() != content}
    assert changed_names == {"node.pem", "node.key"}
    with pytest.raises(CommandError, match="exists; a new one would have other credentials"):
        create_config(path, *options)
