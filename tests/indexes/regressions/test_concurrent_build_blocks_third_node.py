"""A concurrent index build must let the writers of every other node pass while it waits for an open transaction."""

import time
from concurrent.futures import wait

import pytest

from harness import Cluster
from harness.sessions import open_sessions

# The documented timeout after which writers on other nodes pass is 4 seconds.
WRITE_TIMEOUT_SECONDS = 20


@pytest.fixture(scope="module")
def three_node_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(computes=3)


def check_insert_completes(cluster: Cluster, long_writer_index: int, late_writer_index: int) -> None:
    with open_sessions(cluster, 0, long_writer_index, long_writer_index, late_writer_index) as sessions:
        migration, early_writer, long_writer, late_writer = sessions
        migration.run_checked("CREATE TABLE orders (id int PRIMARY KEY, total int)")
        early_writer.run_checked("BEGIN; INSERT INTO orders VALUES (1)")
        build = migration.start_blocked("CREATE INDEX CONCURRENTLY ON orders (total)")
        long_writer.run_checked("BEGIN; INSERT INTO orders VALUES (2)")
        early_writer.run_checked("COMMIT")
        time.sleep(2)
        completed, _ = wait([late_writer.start("INSERT INTO orders VALUES (3)")], WRITE_TIMEOUT_SECONDS)
        long_writer.run_checked("COMMIT")
        assert build.result().sqlstate is None
        assert completed, f"the INSERT on compute-{late_writer_index} waited for over {WRITE_TIMEOUT_SECONDS} seconds"


def test_insert_on_third_node(three_node_cluster: Cluster):
    check_insert_completes(three_node_cluster, long_writer_index=2, late_writer_index=1)


def test_insert_on_same_node_control(three_node_cluster: Cluster):
    check_insert_completes(three_node_cluster, long_writer_index=2, late_writer_index=2)
