"""`waterline purge` of a small table succeeds while another table receives bulk inserts."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster

# Rows of 960 bytes that do not compress.
INSERT = """INSERT INTO {table} (body)
    SELECT (SELECT string_agg(md5(random()::text || part || number), '') FROM generate_series(1, 30) part)
    FROM generate_series(1, {row_count}) number"""
LOAD_SECONDS = 50


def purge_during_inserts(start_cluster, disk_budget: str) -> Cluster:
    settings = {"pageserver.disk_budget": disk_budget, "settings.resident_tables": ["customers"]}
    cluster: Cluster = start_cluster(settings, page_servers=1, computes=1)
    for table in ("customers", "events", "applicants"):
        cluster.query(f"CREATE TABLE {table} (id bigserial PRIMARY KEY, body text)")
    cluster.query(INSERT.format(table="customers", row_count=24_000))
    deadline = time.monotonic() + LOAD_SECONDS

    def insert_events() -> None:
        while time.monotonic() < deadline:
            cluster.query(INSERT.format(table="events", row_count=32_000))

    with ThreadPoolExecutor() as executor:
        inserts = executor.submit(insert_events)
        try:
            while not inserts.done():
                cluster.query(INSERT.format(table="applicants", row_count=10) + "; DELETE FROM applicants")
                cluster.run_command("purge", "applicants")
        finally:
            deadline = 0
        inserts.result()
    assert cluster.query("SELECT count(*) FROM customers") == [(24_000,)]
    return cluster


def test_purge_on_a_disk_at_its_eviction_threshold(start_cluster) -> None:
    purge_during_inserts(start_cluster, "128MiB")
