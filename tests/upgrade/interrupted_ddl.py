"""Writes the archive of a cluster with interrupted DDL, and with indexes on a concatenation.

WATERLINE_BINARY=RELEASE/bin/waterline PYTHONPATH=tests .tools/python/bin/python -m upgrade.interrupted_ddl
"""

import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import Cluster
from upgrade.history import get_archive_path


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


def write_archive() -> None:
    with tempfile.TemporaryDirectory() as name:
        with Cluster.create(Path(name)) as cluster:
            write_history(cluster)
            cluster.query(
                """CREATE TABLE samples (id int PRIMARY KEY, name text, value bytea);
                   CREATE UNIQUE INDEX ON samples ((name || value));
                   CREATE INDEX ON samples (id) WHERE name || value < 'b';
                   INSERT INTO samples VALUES (1, 'a', 'x'), (2, 'b', 'x'), (3, 'c', 'x')"""
            )
        with tarfile.open(get_archive_path(2, "-interrupted-ddl"), "w:xz") as archive:
            for entry in ["cluster.toml", *cluster.get_node_names("log", "pageserver", "object-store")]:
                archive.add(cluster.directory / entry, entry)


if __name__ == "__main__":
    write_archive()
