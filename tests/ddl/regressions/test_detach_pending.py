"""All engines must agree on a partitioned table while a DETACH PARTITION CONCURRENTLY is pending."""

import psycopg
import pytest

from harness import Cluster

QUERY = "SELECT id FROM orders ORDER BY id"


def check_engines(cluster: Cluster, is_finalized: bool) -> None:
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
        reader.execute("COMMIT")
        if is_finalized:
            migrator.execute("ALTER TABLE orders DETACH PARTITION old_orders FINALIZE")
    cluster.tier()
    results = {engine: cluster.query(QUERY, engine) for engine in ("postgres", "query-server", "duckdb")}
    assert results == {key: [(101,)] for key in results}


def test_pending_detach(cluster: Cluster):
    check_engines(cluster, is_finalized=False)


def test_pending_detach_control(cluster: Cluster):
    check_engines(cluster, is_finalized=True)
