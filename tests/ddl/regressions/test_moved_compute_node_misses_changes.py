"""DDL reaches the old process of a moved compute node for as long as it serves clients."""

import re
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, reserve_ports
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY

HOSTS = ["127.0.0.2", "127.0.0.3"]
Deployment = tuple[Cluster, list[subprocess.Popen[bytes]], int]


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    """Yields the cluster, its `waterline machine` processes, and the first of two unused ports."""
    with ExitStack() as stack:
        path, base_port = tmp_path / "deployed.toml", stack.enter_context(reserve_ports())
        options = ["--hosts", ",".join(HOSTS), "--data-directory", tmp_path, "--object-store-host", HOSTS[0]]
        run_process(WATERLINE_BINARY, "config", "create", "--config", path, *options)
        path.write_text(re.sub(r':(65\d\d)"', lambda match: f':{int(match[1]) - 6540 + base_port}"', path.read_text()))
        machines = []
        for host in HOSTS:
            machine = subprocess.Popen([WATERLINE_BINARY, "machine", "--config", path, "--host", host])
            machines.append(stack.enter_context(machine))
            stack.callback(machine.send_signal, signal.SIGINT)
        cluster = Cluster(tmp_path, path)
        cluster.run_command("status", "--wait=120")
        yield cluster, machines, base_port + 50


@contextmanager
def connect_during_move(deployment: Deployment, new_name: str) -> Iterator[psycopg.Connection]:
    """Moves compute-1 and reloads its new machine first. Yields a connection to its old process."""
    cluster, machines, port = deployment
    old_url = cluster.get_postgres_url(1)
    node, text = cluster.get_node_config("compute-1"), cluster.config_path.read_text()
    text = text.replace(node["address"], f"{HOSTS[0]}:{port}").replace(node["admin_address"], f"{HOSTS[0]}:{port + 1}")
    text = text.replace(node["data_directory"], node["data_directory"] + "-moved")
    cluster.replace_config(text.replace('name = "compute-1"', f'name = "{new_name}"'))
    machines[0].send_signal(signal.SIGHUP)
    cluster.run_command("status", "--wait=120")
    # Both processes have checked the registry by then.
    time.sleep(3)
    with psycopg.connect(old_url, autocommit=True) as connection:
        yield connection


def check_revoke_applies(deployment: Deployment, new_name: str) -> None:
    cluster = deployment[0]
    cluster.query("CREATE ROLE clerk; CREATE TABLE refunds (id int PRIMARY KEY)")
    with connect_during_move(deployment, new_name) as connection:
        connection.execute("SET ROLE clerk")
        for refund_id in range(5):
            cluster.query("GRANT ALL ON refunds TO clerk", compute_index=1)
            time.sleep(1)
            connection.execute("INSERT INTO refunds VALUES (%s)", [refund_id])
            cluster.query("REVOKE ALL ON refunds FROM clerk", compute_index=1)
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute("TABLE refunds")


def test_revoke_reaches_the_old_process(deployment: Deployment):
    check_revoke_applies(deployment, "compute-1")


def test_revoke_during_a_move_under_another_name_control(deployment: Deployment):
    check_revoke_applies(deployment, "compute-2")
