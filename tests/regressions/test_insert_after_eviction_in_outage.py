"""Inserts with ids from a sequence need no object store, also if page servers evict layers during the outage."""

import time

import pytest

from harness import Cluster

FILLER = """INSERT INTO events (body)
    SELECT (SELECT string_agg(md5(random()::text || part || number), '') FROM generate_series(1, 30) part)
    FROM generate_series(1, 2000) number"""


def get_evicted_lsn(cluster: Cluster) -> float:
    return cluster.get_metrics("pageserver-0")["waterline_pageserver_evicted_lsn"]


def insert_during_outage(start_cluster, evicts_before_outage: bool) -> None:
    cluster: Cluster = start_cluster({"pageserver.disk_budget": "128MiB"}, page_servers=1)
    cluster.query("CREATE TABLE refunds (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 128) PRIMARY KEY, amount int)")
    cluster.query("CREATE TABLE events (id bigserial PRIMARY KEY, body text)")
    # Each compute node takes its own range of the sequence.
    for compute_index in (0, 1):
        cluster.query("INSERT INTO refunds (amount) VALUES (1)", compute_index=compute_index)
    refund_lsn = cluster.get_current_lsn()
    while cluster.get_metrics("pageserver-0")["waterline_pageserver_disk_bytes"] < 65 << 20:
        cluster.query(FILLER)
    cluster.tier()
    assert get_evicted_lsn(cluster) == 0

    def fill_until_eviction() -> None:
        for _ in range(30):
            if get_evicted_lsn(cluster) < refund_lsn:
                cluster.query(FILLER)
                time.sleep(0.3)
        assert get_evicted_lsn(cluster) >= refund_lsn

    if evicts_before_outage:
        fill_until_eviction()
    time.sleep(2)
    cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
    fill_until_eviction()
    print(cluster.query("INSERT INTO refunds (amount) VALUES (2) RETURNING id", compute_index=0))


@pytest.mark.xfail(reason="known issue", strict=True)
def test_serial_insert_after_an_eviction_during_the_outage(start_cluster) -> None:
    insert_during_outage(start_cluster, evicts_before_outage=False)


def test_serial_insert_after_an_eviction_before_the_outage_control(start_cluster) -> None:
    insert_during_outage(start_cluster, evicts_before_outage=True)
