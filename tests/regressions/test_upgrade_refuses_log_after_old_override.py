"""A cluster that the earlier build runs and verifies after an override starts after the upgrade."""

import os
import shutil
import time
from pathlib import Path

import pytest

from harness import ENGINES, Cluster, wait_until
from harness.paths import WATERLINE_BINARY

ORDER_COUNT = 200
FORMAT_2_BINARY = os.environ.get("WATERLINE_FORMAT_2_BINARY", "")
pytestmark = pytest.mark.skipif(not FORMAT_2_BINARY, reason="WATERLINE_FORMAT_2_BINARY is not set")


class EarlierCluster(Cluster):
    binary = Path(FORMAT_2_BINARY)


def check_orders(cluster: Cluster) -> None:
    cluster.run_command("tier", "--timeout=30")
    for engine in ENGINES:
        assert cluster.query("SELECT count(*) FROM orders", engine) == [(ORDER_COUNT,)]
    cluster.run_command("verify")
    cluster.run_command("status", "--wait=20")


def check_upgrade(cluster: Cluster, lost_record_count: int) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE SEQUENCE tickets")
    cluster.tier()
    time.sleep(1)
    cluster.kill_node("log-0")
    for _ in range(lost_record_count):
        cluster.query("SELECT setval('tickets', 1, false)")
    time.sleep(4)
    cluster.kill_node(*cluster.get_node_names())

    for name in ("log-1", "log-2", *cluster.get_node_names("pageserver")):
        shutil.rmtree(cluster.directory / name)
    cluster.restart_node("log-0", "log-1", is_waiting=False)
    wait_until(lambda: cluster.run_command("log members").count("unconfirmed") == 2, "two log nodes")
    cluster.run_command("log accept-data-loss-risk")
    cluster.restart_node(*set(cluster.get_node_names()) - {"log-0", "log-1"}, is_waiting=False)
    wait_until(lambda: cluster.get_node_status("compute-0")["state"] == "running", "compute-0", 30)
    with cluster.connect_postgres() as connection:
        for order_id in range(ORDER_COUNT):
            connection.execute("INSERT INTO orders VALUES (%s)", [order_id])
    check_orders(cluster)

    cluster.stop()
    cluster.binary = WATERLINE_BINARY
    cluster.start(timeout=20)
    check_orders(cluster)


def test_override_with_a_disk_that_ended_below_the_watermark(tmp_path):
    with EarlierCluster.create(tmp_path / "cluster") as cluster:
        check_upgrade(cluster, lost_record_count=2)


def test_override_with_a_current_disk_control(tmp_path):
    with EarlierCluster.create(tmp_path / "cluster") as cluster:
        check_upgrade(cluster, lost_record_count=0)
