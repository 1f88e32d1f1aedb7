"""Writes the archives of clusters in which an operator's action or mistake meets the upgrade.

WATERLINE_BINARY=RELEASE/bin/waterline PYTHONPATH=tests .tools/python/bin/python -m upgrade.incidents SUFFIX

SUFFIX is a key of `HISTORIES`.
"""

import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness import Cluster, wait_until
from harness.overrides import diverge_log, wait_for_unconfirmed_pair
from upgrade.archive import pack_cluster


def override_log(cluster: Cluster, lost_record_count: int) -> None:
    """Continues from a log that lacks `lost_record_count` folded records, and inserts 200 orders."""
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE SEQUENCE tickets")
    cluster.tier()
    metric, log_names = "waterline_log_committed_lsn", cluster.get_node_names("log")
    wait_until(lambda: len({cluster.get_metrics(name)[metric] for name in log_names}) == 1, "equal logs")
    last_lsn = cluster.get_metrics("log-0")[metric]
    cluster.kill_node("log-0")
    for _ in range(lost_record_count):
        cluster.query("SELECT setval('tickets', 1, false)")
    if lost_record_count:
        wait_until(lambda: (cluster.get_status()["watermark_lsn"] or 0) >= last_lsn + lost_record_count, "a fold")
    cluster.kill_node(*cluster.get_node_names())

    for name in ("log-1", "log-2", *cluster.get_node_names("pageserver")):
        cluster.delete_node_data(name)
    cluster.restart_node("log-0", "log-1", is_waiting=False)
    wait_for_unconfirmed_pair(cluster)
    cluster.run_command("log accept-data-loss-risk")
    cluster.start()
    with cluster.connect_postgres() as connection:
        for order_id in range(200):
            connection.execute("INSERT INTO orders VALUES (%s)", [order_id])
    cluster.tier()
    cluster.run_command("verify")


def write_production_orders(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY, total int)")
        for order_id in range(1000, 1500):
            connection.execute("INSERT INTO orders VALUES (%s, 1)", [order_id])
    cluster.tier()


def write_staging_orders(cluster: Cluster) -> None:
    """Leaves more manifests than `write_production_orders`, and a lower LSN."""
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, total int)")
    for order_id in range(25):
        cluster.query(f"INSERT INTO orders VALUES ({order_id}, 1000)")
        cluster.tier()


HISTORIES: dict[str, Callable[[Cluster], None]] = {
    # In about one run of three the commits do not reach the leader's disk in time. The archive's test then fails.
    "diverged-log": diverge_log,
    "lossy-override": partial(override_log, lost_record_count=2),
    "lossless-override": partial(override_log, lost_record_count=0),
    "production": write_production_orders,
    "staging": write_staging_orders,
}

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        with Cluster.create(Path(directory_name)) as source:
            HISTORIES[sys.argv[1]](source)
        pack_cluster(source, 2, f"-{sys.argv[1]}")
