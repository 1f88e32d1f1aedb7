"""A `restore --from` that succeeds gives a cluster that starts, although an earlier run of it was only stalled."""

import signal
import subprocess
from pathlib import Path

from harness import Cluster, reserve_ports, wait_until
from harness.processes import suspend_processes

SLOW_FILES = {"rules": [{"action": "delay_reply", "delay_ms": 500, "methods": ["PUT"], "key_contains": "tables/"}]}


def check_repeated_copy(source: Cluster, directory: Path, first_run_signal: signal.Signals) -> None:
    source.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 1000)")
    source.run_command("pin create", "nightly")
    restored, options = Cluster(directory), ["--from", source.config_path, "--pin", "nightly"]
    with reserve_ports() as base_port:
        restored.run_local("create", f"--base-port={base_port}")
        try:
            restored.restart_node("object-store")
            restored.set_object_store_faults(SLOW_FILES)
            with subprocess.Popen([restored.binary, "restore", "--dir", directory, *options]) as first_run:
                try:
                    wait_until(lambda: restored.list_objects("*.parquet"), "a copied file")
                    suspend_processes(first_run.pid)
                    restored.set_object_store_faults({})
                    restored.run_command("restore", *options)
                finally:
                    first_run.send_signal(first_run_signal)
            restored.start(timeout=30)
            assert restored.query("SELECT count(*) FROM orders") == [(1000,)]
        finally:
            restored.stop()


def test_first_run_resumes_after_the_second(cluster, tmp_path):
    check_repeated_copy(cluster, tmp_path, signal.SIGCONT)


def test_first_run_is_killed_control(cluster, tmp_path):
    check_repeated_copy(cluster, tmp_path, signal.SIGKILL)
