"""A declared resident table that fits its quarter of the disk stays resident beside bulk inserts."""

import time

import pytest

from harness import Cluster

# Rows of 960 bytes that do not compress.
INSERT = """INSERT INTO {table} (body)
    SELECT (SELECT string_agg(md5(random()::text || part || number), '') FROM generate_series(1, 30) part)
    FROM generate_series(1, {row_count}) number"""


def get_metric(cluster: Cluster, name: str) -> float:
    return cluster.get_metrics("pageserver-0")[f"waterline_pageserver_{name}"]


def read_after_inserts(start_cluster, transaction_row_count: int) -> None:
    settings = {"pageserver.disk_budget": "128MiB", "settings.resident_tables": ["customers"]}
    cluster: Cluster = start_cluster(settings, page_servers=1, computes=1)
    cluster.query("CREATE TABLE customers (id bigserial PRIMARY KEY, body text)")
    cluster.query("CREATE TABLE events (id bigserial PRIMARY KEY, body text)")
    cluster.query(INSERT.format(table="customers", row_count=24_000))
    # Eviction begins at 78 MiB.
    while get_metric(cluster, "disk_bytes") < 72 << 20:
        cluster.query(INSERT.format(table="events", row_count=2000))
        cluster.tier()
    assert get_metric(cluster, "evicted_lsn") == 0 and get_metric(cluster, "resident_tables") == 1

    cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
    for _ in range(20_000 // transaction_row_count):
        cluster.query(INSERT.format(table="events", row_count=transaction_row_count))
        time.sleep(0.5)
    time.sleep(2)
    print([line for line in cluster.read_log("pageserver-0").splitlines() if "WARN" in line][:1])
    assert cluster.query("SELECT length(body) FROM customers WHERE id = 12345") == [(960,)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_table_stays_resident_after_one_large_transaction(start_cluster) -> None:
    read_after_inserts(start_cluster, 20_000)


def test_table_stays_resident_after_small_transactions_control(start_cluster) -> None:
    read_after_inserts(start_cluster, 2000)
