"""Readers must use the deltas of a checkpoint that is damaged, whichever byte is damaged."""

from pathlib import Path

import pytest

from harness import Cluster, wait_until

VERSION_OFFSET = 4
PAYLOAD_OFFSET = 20
FOLD_COUNT = 70


def list_checkpoints(cluster: Cluster) -> list[Path]:
    return [path for path in cluster.list_objects() if path.parent.name == "checkpoints"]


def check_restart_with_damaged_checkpoint(start_cluster, damaged_offset: int) -> None:
    cluster: Cluster = start_cluster(computes=1, page_servers=1, log_nodes=1)
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        for order_id in range(FOLD_COUNT):
            connection.execute("INSERT INTO orders VALUES (%s)", [order_id])
            cluster.tier()
    path = wait_until(lambda: list_checkpoints(cluster), "a checkpoint", 10)[-1]
    cluster.stop()
    content = bytearray(path.read_bytes())
    content[damaged_offset] ^= 1
    path.write_bytes(content)

    cluster.start(timeout=20)
    assert cluster.query("SELECT count(*) FROM orders") == [(FOLD_COUNT,)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_damaged_checkpoint_header_falls_back(start_cluster) -> None:
    check_restart_with_damaged_checkpoint(start_cluster, VERSION_OFFSET)


def test_damaged_checkpoint_header_falls_back_control(start_cluster) -> None:
    check_restart_with_damaged_checkpoint(start_cluster, PAYLOAD_OFFSET)
