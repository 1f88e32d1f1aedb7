"""Cold reads from a slow object store wait without backends, and get no error."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until

MAX_BACKENDS = 8
CLIENT_COUNT = 24
ROWS_PER_CLIENT = 40
# Every fourth row of 16 KB is in another page, so few reads find theirs in a cache.
KEY_STRIDE = 4
SCHEMA = f"""CREATE TABLE old_orders (id int PRIMARY KEY, refund_count int, payload text);
    INSERT INTO old_orders
    SELECT id, 0, (SELECT string_agg(md5(id || '-' || part), '') FROM generate_series(1, 500) part)
    FROM generate_series(0, {CLIENT_COUNT * ROWS_PER_CLIENT * KEY_STRIDE}) id"""
STATEMENTS = {
    "update": "UPDATE old_orders SET refund_count = refund_count + 1 WHERE id = %(id)s RETURNING id, length(payload)",
    "lock": "SELECT id, length(payload) FROM old_orders WHERE id = %(id)s FOR UPDATE",
    "scan": "SELECT id, length(payload) FROM old_orders WHERE id >= %(id)s AND id < %(id)s + 1",
}


@pytest.fixture(scope="module")
def cold_cluster(start_shared_cluster):
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_resident_table_rows": 0}
    cluster = start_shared_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    cluster.query(SCHEMA)
    cluster.query("CREATE TABLE events (id bigserial PRIMARY KEY)")
    return cluster


def read_cold_rows(connection, statement, client_index, stop_event):
    with connection:
        for index in range(ROWS_PER_CLIENT):
            key = (index * CLIENT_COUNT + client_index) * KEY_STRIDE
            assert connection.execute(statement, {"id": key}).fetchall() == [(key, 16_000)]
            if stop_event.is_set():
                return index + 1
    return ROWS_PER_CLIENT


@pytest.mark.parametrize("name", STATEMENTS)
def test_cold_reads_leave_backends_to_other_statements(cold_cluster, name):
    cluster, stop_event = cold_cluster, threading.Event()
    cluster.query("UPDATE old_orders SET refund_count = 0 WHERE refund_count > 0")
    cluster.tier(evict=True)
    cluster.kill_node("compute-0")
    cluster.restart_node("compute-0")
    connections = [cluster.connect_postgres() for _ in range(CLIENT_COUNT)]

    def are_readers_without_backends():
        metrics = cluster.get_metrics("compute-0")
        waiter_count = metrics.get("waterline_compute_cold_waiters", 0)
        return waiter_count > MAX_BACKENDS and metrics["waterline_compute_cold_wait_backends"] <= MAX_BACKENDS / 2

    with cluster.connect_postgres() as connection, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        cluster.set_object_store_faults({"latency": {"base_ms": 1500}})
        try:
            readers = [
                executor.submit(read_cold_rows, reader, STATEMENTS[name], index, stop_event)
                for index, reader in enumerate(connections)
            ]
            wait_until(are_readers_without_backends, "cold reads that wait without backends")
            assert connection.execute("INSERT INTO events DEFAULT VALUES").rowcount == 1
            wait_until(lambda: "object store" in str(cluster.get_status()["bottlenecks"]), "a report of the cause")
        finally:
            stop_event.set()
            cluster.set_object_store_faults({})
    read_count = sum(reader.result() for reader in readers)
    expected_count = read_count if name == "update" else 0
    assert cluster.query("SELECT sum(refund_count) FROM old_orders") == [(expected_count,)]
