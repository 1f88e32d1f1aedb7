"""After an upgrade from a0916a8, analytics and `verify` agree with PostgreSQL on DDL that was interrupted before it.

WATERLINE_PREVIOUS_BINARY names a build of a0916a8.
"""

import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import ENGINES, Cluster


@pytest.fixture
def old_cluster() -> Iterator[Cluster]:
    if "WATERLINE_PREVIOUS_BINARY" not in os.environ:
        pytest.skip("WATERLINE_PREVIOUS_BINARY is not set")

    class OldCluster(Cluster):
        binary = Path(os.environ["WATERLINE_PREVIOUS_BINARY"])

    directory = Path(tempfile.mkdtemp(prefix="waterline-"))
    try:
        with OldCluster.create(directory, computes=1) as cluster:
            yield cluster
    finally:
        shutil.rmtree(directory)


def upgrade_cluster(cluster: Cluster) -> None:
    cluster.stop()
    cluster.binary = Cluster.binary
    cluster.start()


def interrupt_detach(cluster: Cluster) -> None:
    cluster.query(
        """CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id);
           CREATE TABLE old_orders PARTITION OF orders FOR VALUES FROM (0) TO (100);
           CREATE TABLE new_orders PARTITION OF orders FOR VALUES FROM (100) TO (200);
           INSERT INTO orders VALUES (1), (101)"""
    )
    with cluster.connect_postgres() as reader, cluster.connect_postgres() as migrator:
        reader.execute("BEGIN; TABLE orders")
        migrator.execute("SET lock_timeout = '500ms'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            migrator.execute("ALTER TABLE orders DETACH PARTITION old_orders CONCURRENTLY")


def interrupt_index_drop(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY, code int); CREATE INDEX by_code ON customers (code)")
    with (
        cluster.connect_postgres() as owner,
        cluster.connect_postgres() as first_reader,
        cluster.connect_postgres() as second_reader,
        ThreadPoolExecutor(1) as executor,
    ):
        # The statement waits twice for readers. Before the second wait it stops the index's maintenance.
        first_reader.execute("BEGIN; SELECT FROM customers")
        drop = executor.submit(owner.execute, "DROP INDEX CONCURRENTLY by_code")
        time.sleep(2)
        second_reader.execute("BEGIN; SELECT FROM customers")
        first_reader.execute("COMMIT")
        time.sleep(2)
        owner.cancel_safe()
        with pytest.raises(psycopg.errors.QueryCanceled):
            drop.result()
    cluster.query("INSERT INTO customers VALUES (1, 1)")


def check_engines(cluster: Cluster) -> None:
    cluster.tier()
    results = {engine: cluster.query("SELECT id FROM orders ORDER BY id", engine) for engine in ENGINES}
    assert results == {engine: [(101,)] for engine in ENGINES}


@pytest.mark.xfail(reason="known issue", strict=True)
def test_detach_pending_before_upgrade(old_cluster: Cluster):
    interrupt_detach(old_cluster)
    upgrade_cluster(old_cluster)
    check_engines(old_cluster)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_index_drop_canceled_before_upgrade(old_cluster: Cluster):
    interrupt_index_drop(old_cluster)
    upgrade_cluster(old_cluster)
    old_cluster.tier()
    old_cluster.run_command("verify")


def test_interruptions_after_upgrade_control(old_cluster: Cluster):
    upgrade_cluster(old_cluster)
    interrupt_detach(old_cluster)
    interrupt_index_drop(old_cluster)
    check_engines(old_cluster)
    old_cluster.run_command("verify")
