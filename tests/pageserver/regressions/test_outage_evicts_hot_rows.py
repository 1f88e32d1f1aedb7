"""While folds have stopped, writes are refused before a page server evicts any row."""

import os

import psycopg
import pytest

from harness import wait_until

MIB = 1 << 20
ROW_BYTES = 100_000
SCHEMA = """CREATE TABLE customers (id int PRIMARY KEY, region int, email text);
    CREATE INDEX ON customers (region);
    INSERT INTO customers SELECT id, id % 200, md5(id::text) FROM generate_series(1, 2000) id;
    ANALYZE customers;
    CREATE TABLE events (id bigserial PRIMARY KEY, payload bytea)"""


def insert_rows(connection, byte_count):
    for _ in range(byte_count // ROW_BYTES):
        connection.execute("INSERT INTO events (payload) VALUES (%b)", [os.urandom(ROW_BYTES)])


def test_hot_rows_outlast_refusal_of_writes(start_cluster):
    settings = {"pageserver.disk_budget": "32MiB", "settings.fold_interval_ms": 200}
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    cluster.query(SCHEMA)
    with cluster.connect_postgres() as connection:
        # The untiered rows will take the layers beyond the eviction threshold.
        insert_rows(connection, 14 * MIB)
        cluster.tier()
        cluster.kill_node("transcoder-0")
        cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
        with pytest.raises(psycopg.errors.DiskFull, match="disk budget of pageserver-0"):
            insert_rows(connection, 32 * MIB)
        assert "disk budget of pageserver-0" in str(cluster.get_status()["problems"])
        assert cluster.get_metrics("pageserver-0")["waterline_pageserver_evicted_lsn"] == 0
        assert len(connection.execute("SELECT email FROM customers WHERE region = 7").fetchall()) == 10

        cluster.set_object_store_faults({})
        cluster.restart_node("transcoder-0")
        wait_until(lambda: cluster.get_metrics("pageserver-0")["waterline_pageserver_evicted_lsn"], "an eviction")
        wait_until(lambda: not insert_rows(connection, ROW_BYTES), "a write", ignored_errors=(psycopg.errors.DiskFull,))
