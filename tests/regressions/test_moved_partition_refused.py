"""A partition that moves to another partitioned table must stay readable through the Iceberg catalog."""

import pytest

from harness import Cluster


def check_archive(cluster: Cluster, has_dropped_column: bool) -> None:
    dropped_column = "legacy int," if has_dropped_column else ""
    cluster.query(
        f"""CREATE TABLE orders (id int, {dropped_column} amount int) PARTITION BY RANGE (id);
            ALTER TABLE orders DROP COLUMN IF EXISTS legacy;
            CREATE TABLE archive (LIKE orders) PARTITION BY RANGE (id);
            CREATE TABLE archive_0 PARTITION OF archive FOR VALUES FROM (0) TO (100);
            CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (100) TO (200);
            INSERT INTO archive VALUES (1, 10); INSERT INTO orders VALUES (101, 20)"""
    )
    cluster.tier()
    cluster.query("ALTER TABLE orders DETACH PARTITION orders_1")
    cluster.query("ALTER TABLE archive ATTACH PARTITION orders_1 FOR VALUES FROM (100) TO (200)")
    cluster.tier()
    assert cluster.query("SELECT * FROM archive ORDER BY id", "duckdb") == [(1, 10), (101, 20)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_moved_partition(cluster: Cluster):
    check_archive(cluster, has_dropped_column=True)


def test_moved_partition_control(cluster: Cluster):
    check_archive(cluster, has_dropped_column=False)
