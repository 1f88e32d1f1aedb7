"""A transaction reads a resident table in an outage of the object store, also if layers were evicted since it began."""

import random

from harness import wait_until

ROW_COUNT = 1000


def read_after_eviction(start_cluster, isolation_level: str) -> None:
    settings = {"pageserver.disk_budget": "32MiB", "settings.resident_tables": ["customers"]}
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE attachments (content bytea)")
    cluster.query(f"INSERT INTO customers SELECT generate_series(1, {ROW_COUNT})")
    cluster.tier()

    def get_metric(name: str) -> float:
        return cluster.get_metrics("pageserver-0")[f"waterline_pageserver_{name}"]

    wait_until(lambda: get_metric("resident_tables"), "the resident table", 60)
    with cluster.connect_postgres() as reader, cluster.connect_postgres() as writer:
        reader.execute(f"BEGIN ISOLATION LEVEL {isolation_level}; SELECT count(*) FROM attachments")
        snapshot_lsn = cluster.get_current_lsn()
        while get_metric("evicted_lsn") <= snapshot_lsn:
            for _ in range(8):
                writer.execute("INSERT INTO attachments VALUES (%b)", [random.randbytes(1 << 18)])
            cluster.tier()
        cluster.kill_node("object-store")
        assert cluster.query("SELECT count(id) FROM customers") == [(ROW_COUNT,)]
        assert reader.execute("SELECT count(id) FROM customers").fetchall() == [(ROW_COUNT,)]


def test_repeatable_read_needs_no_object_store(start_cluster) -> None:
    read_after_eviction(start_cluster, "REPEATABLE READ")


def test_read_committed_needs_no_object_store_control(start_cluster) -> None:
    read_after_eviction(start_cluster, "READ COMMITTED")
