"""A cluster that a restore in place has fenced deletes nothing that the new cluster retains or pins."""

import time
from pathlib import Path

import pytest

from harness import Cluster, reserve_ports

# Shortens the test. With the default, the old cluster collects the position after two hours.
RETENTION_SECONDS = 30


def check_pin_of_new_cluster(old: Cluster, directory: Path, is_old_cluster_running: bool) -> None:
    old.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 1000)")
    old.tier()
    pinned_lsn = old.get_current_lsn()
    old.query("TRUNCATE orders")
    old.tier()
    old.query("INSERT INTO orders VALUES (1)")
    old.tier()
    collection_time = time.monotonic() + RETENTION_SECONDS * 1.4
    if not is_old_cluster_running:
        old.kill_node(*set(old.get_node_names()) - {"object-store"})

    store = old.get_config()["object_store"]
    options = [f'--set=object_store.endpoint="{store["endpoint"]}"', "--computes=1"]
    for name in ("read_write", "read_only"):
        options += [f'--set=object_store.{name}.{key}="{value}"' for key, value in store[name].items()]
    new = Cluster(directory)
    with reserve_ports() as base_port:
        new.run_local("create", f"--base-port={base_port}", *options)
        try:
            new.run_command("restore")
            new.start()
            new.run_command("pin create", "before_truncate", "--at-lsn", pinned_lsn)
            new.run_command("verify", "--pin=before_truncate")
            time.sleep(max(0, collection_time - time.monotonic()))
            # Discards the manifests and pages that the query server has cached.
            new.restart_node("query-0")
            print(new.run_command("pin list"), new.get_status()["problems"])
            assert new.query("SELECT sum(id) FROM orders", "query-server", at_lsn=pinned_lsn) == [(500500,)]
            new.run_command("verify", "--pin=before_truncate")
        finally:
            new.stop()


@pytest.mark.xfail(reason="known issue", strict=True)
def test_pin_of_new_cluster_survives_the_fenced_cluster(start_cluster, tmp_path):
    old = start_cluster({"settings.retention_seconds": RETENTION_SECONDS}, computes=1)
    check_pin_of_new_cluster(old, tmp_path, is_old_cluster_running=True)


def test_pin_with_stopped_old_cluster_control(start_cluster, tmp_path):
    old = start_cluster({"settings.retention_seconds": RETENTION_SECONDS}, computes=1)
    check_pin_of_new_cluster(old, tmp_path, is_old_cluster_running=False)
