"""A reload of an unchanged configuration stops no node, also while the machine's host name does not resolve."""

import signal
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from harness import reserve_ports, wait_until
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY
from operations.test_deployment import move_ports

HOST = "db1.test"
NODE_COUNT = 8
# In a mount namespace of its own, the machine resolves names only from the test's file.
SCRIPT = 'mount --bind "$1" /etc/hosts && mount --bind "$2" /etc/nsswitch.conf && exec "$3" machine --config "$4"'


def check_reload(directory: Path, is_resolver_failing: bool) -> None:
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("creating a mount namespace is not permitted")
    config_path, hosts_path, sources_path = (directory / name for name in ("cluster.toml", "hosts", "nsswitch.conf"))
    hosts_path.write_text(f"127.0.0.2 {HOST}\n")
    sources_path.write_text("passwd: files\ngroup: files\nhosts: files\n")
    options = ["--hosts", HOST, "--object-store-host", HOST, "--data-directory", directory]
    run_process(WATERLINE_BINARY, "config", "create", "--config", config_path, *options)
    with reserve_ports() as base_port:
        move_ports(config_path, base_port)
        arguments = [hosts_path, sources_path, WATERLINE_BINARY, config_path]
        machine = psutil.Popen(["unshare", "--mount", "sh", "-c", SCRIPT, "sh", *arguments])
        try:
            wait_until(lambda: (directory / "compute-0/postgres/waterline.ready").exists(), "compute-0")
            assert len(machine.children()) == NODE_COUNT
            if is_resolver_failing:
                hosts_path.write_text("")
            machine.send_signal(signal.SIGHUP)
            time.sleep(1)
            hosts_path.write_text(f"127.0.0.2 {HOST}\n")
            # A stopped machine needs up to 30 s for its hand-overs.
            time.sleep(40)
            assert machine.poll() is None
            assert len(machine.children()) == NODE_COUNT
        finally:
            machine.send_signal(signal.SIGINT)
            machine.wait()


def test_reload_during_a_resolver_failure_stops_no_node(tmp_path):
    check_reload(tmp_path, is_resolver_failing=True)


def test_reload_with_a_working_resolver_control(tmp_path):
    check_reload(tmp_path, is_resolver_failing=False)
