"""Writes the archive of a cluster with interrupted DDL.

WATERLINE_BINARY=RELEASE/bin/waterline PYTHONPATH=tests .tools/python/bin/python -m upgrade.interrupted_ddl SUFFIX

SUFFIX is `interrupted-ddl`, which adds indexes on a concatenation, or `pinned-detach` for a pin of a pending detach.
"""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import Cluster
from upgrade.archive import pack_cluster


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


def write_history(cluster: Cluster) -> None:
    interrupt_detach(cluster)
    interrupt_index_drop(cluster)
    cluster.query("CREATE MATERIALIZED VIEW codes AS SELECT code FROM customers WITH NO DATA")


def write_history_with_indexes(cluster: Cluster) -> None:
    write_history(cluster)
    cluster.query(
        """CREATE TABLE samples (id int PRIMARY KEY, name text, value bytea);
           CREATE UNIQUE INDEX ON samples ((name || value));
           CREATE INDEX ON samples (id) WHERE name || value < 'b';
           INSERT INTO samples VALUES (1, 'a', 'x'), (2, 'b', 'x'), (3, 'c', 'x')"""
    )


def pin_pending_detach(cluster: Cluster) -> None:
    """Stores the pin's LSN in the table `pin_position`."""
    interrupt_detach(cluster)
    cluster.query("CREATE MATERIALIZED VIEW order_ids AS TABLE orders WITH NO DATA")
    pinned_lsn = int(cluster.run_command("pin create", "nightly").split()[1])
    assert cluster.query("TABLE orders") == [(101,)]
    cluster.query(f"CREATE TABLE pin_position AS SELECT {pinned_lsn} AS lsn")


def write_archive(suffix: str) -> None:
    populate_cluster = {"interrupted-ddl": write_history_with_indexes, "pinned-detach": pin_pending_detach}[suffix]
    with tempfile.TemporaryDirectory() as name:
        with Cluster.create(Path(name)) as cluster:
            populate_cluster(cluster)
        pack_cluster(cluster, 2, f"-{suffix}")


if __name__ == "__main__":
    write_archive(sys.argv[1])
