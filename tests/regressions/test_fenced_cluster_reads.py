"""A cluster that a restore in place has fenced gives exact answers or errors."""

import time
from pathlib import Path

import pytest

from harness import Cluster, reserve_ports


def restore_on_other_machines(old: Cluster, directory: Path) -> None:
    """Runs `waterline restore` for a cluster with other addresses and the bucket of `old`, and starts that cluster."""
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
        finally:
            new.stop()


def check_reads(old: Cluster, directory: Path | None) -> None:
    old.query("CREATE TABLE orders (id int PRIMARY KEY, refund int)")
    old.query("INSERT INTO orders SELECT generate_series(1, 200000), 0")
    old.tier(evict=True)
    if directory:
        restore_on_other_machines(old, directory)
    time.sleep(5)
    totals = []
    for engine in ("postgres", "query-server"):
        try:
            old.query("UPDATE orders SET refund = 25 WHERE id = 500")
            totals += old.query("SELECT sum(refund) FROM orders", engine)
        except Exception as error:
            print(f"{engine} refuses: {error}")
    assert totals == [(25,)] * len(totals)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_fenced_cluster_sees_its_acknowledged_writes_or_fails(start_cluster, tmp_path):
    check_reads(start_cluster(computes=1), tmp_path)


def test_cluster_that_is_not_fenced_control(start_cluster):
    check_reads(start_cluster(computes=1), None)
