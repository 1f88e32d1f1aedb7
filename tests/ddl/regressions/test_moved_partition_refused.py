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


def test_moved_partition(cluster: Cluster):
    check_archive(cluster, has_dropped_column=True)


def test_moved_partition_control(cluster: Cluster):
    check_archive(cluster, has_dropped_column=False)


MIGRATIONS = {
    "trailing dropped column": """
        CREATE TABLE orders (id int) PARTITION BY LIST (id);
        CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1);
        CREATE TABLE orders_2 (id int, legacy int); ALTER TABLE orders_2 DROP legacy
        /* commit */ ALTER TABLE orders ATTACH PARTITION orders_2 FOR VALUES IN (2)
        /* commit */ ALTER TABLE orders ADD amount int""",
    "detached subtree": """
        CREATE TABLE root (id int, legacy int, amount int) PARTITION BY LIST (id); ALTER TABLE root DROP legacy;
        CREATE TABLE orders PARTITION OF root DEFAULT PARTITION BY LIST (id);
        CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1)
        /* commit */ ALTER TABLE root DETACH PARTITION orders
        /* commit */ CREATE TABLE orders_2 PARTITION OF orders FOR VALUES IN (2)""",
}


@pytest.mark.parametrize("name", MIGRATIONS)
def test_partitions_agree_on_field_ids(cluster: Cluster, name: str):
    for statements in MIGRATIONS[name].split("/* commit */"):
        cluster.query(statements)
    cluster.query("INSERT INTO orders VALUES (1, 10), (2, 20)")
    cluster.tier()
    assert cluster.query("SELECT * FROM orders ORDER BY id", "duckdb") == [(1, 10), (2, 20)]
