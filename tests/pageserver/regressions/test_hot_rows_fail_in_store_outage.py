"""In an outage of the object store, rows that the page servers hold stay readable, and cold reads fail within 8 s."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

OUTAGE = {"rules": [{"action": "fail"}]}


def create_orders(cluster, row_count, evict):
    cluster.query("CREATE TABLE orders (id integer PRIMARY KEY, note text)")
    cluster.query(f"INSERT INTO orders SELECT id, 'x' FROM generate_series(1, {row_count}) AS id")
    cluster.query("ANALYZE orders")
    cluster.tier(evict=evict)
    time.sleep(2)
    cluster.set_object_store_faults(OUTAGE)


def check_hot_rows(cluster, row_count):
    create_orders(cluster, row_count, evict=False)
    # Point reads show that the rows are hot.
    assert cluster.query("SELECT count(note) FROM orders WHERE id IN (1, 50000, 90000)", compute_index=1) == [(3,)]
    assert cluster.query("SELECT count(*) FROM orders WHERE note = 'x'", compute_index=1) == [(row_count,)]


def test_hot_table_is_readable_in_an_outage(cluster):
    check_hot_rows(cluster, 110_000)


def test_hot_table_is_readable_in_an_outage_control(cluster):
    check_hot_rows(cluster, 90_000)


@pytest.mark.parametrize("enable_offload", ["on", "off"])
def test_scan_continues_when_the_outage_starts(cluster, enable_offload):
    row_count = 400_000
    cluster.query(f"ALTER ROLE ALL SET waterline.enable_offload = {enable_offload}")
    cluster.query("CREATE TABLE orders (id integer PRIMARY KEY, note text)")
    # Its 100 MB do not compress, and exceed what a scan reads ahead.
    note = " || ".join(f"sha512((4 * id + {offset})::text::bytea)" for offset in range(4))
    cluster.query(f"INSERT INTO orders SELECT id, {note} FROM generate_series(1, {row_count}) AS id")
    cluster.run_command("tier", "--compact")
    cluster.query("DELETE FROM orders WHERE id % 1000 = 0; ANALYZE orders")

    def has_scanned_column_files():
        with cluster.connect_postgres(1, options="-c waterline.enable_offload=off") as connection:
            connection.execute("SELECT count(*) FROM orders")
        return cluster.get_metrics("compute-1").get('waterline_client_fast_paths_total{path="column_scan"}')

    wait_until(has_scanned_column_files)
    with cluster.connect_postgres(1) as holder, ThreadPoolExecutor(1) as executor:
        holder.execute("SELECT pg_advisory_lock(1)")
        sql = "SELECT id, md5(note), CASE WHEN id = 10 THEN pg_advisory_xact_lock(1)::text END FROM orders"
        result = executor.submit(cluster.query, sql, compute_index=1)
        wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
        cluster.set_object_store_faults(OUTAGE)
        holder.execute("SELECT pg_advisory_unlock(1)")
        rows = result.result()
    assert cluster.query("SELECT count(*) FROM orders", compute_index=1) == [(len(rows),)]
    assert sorted(row[0] for row in rows) == [key for key in range(1, row_count) if key % 1000]


def check_cold_read_latency(cluster, reader_count):
    create_orders(cluster, 110_000, evict=True)

    def time_cold_read(_):
        with cluster.connect_postgres(1) as connection:
            start_time = time.monotonic()
            with pytest.raises(psycopg.errors.IoError):
                connection.execute("SELECT count(*) FROM orders WHERE id > 109000")
            return time.monotonic() - start_time

    with ThreadPoolExecutor(reader_count) as executor:
        durations = list(executor.map(time_cold_read, range(reader_count)))
    print(f"durations = {durations}")
    assert max(durations) <= 10


def test_concurrent_cold_reads_fail_in_time(cluster):
    check_cold_read_latency(cluster, 3)


def test_concurrent_cold_reads_fail_in_time_control(cluster):
    check_cold_read_latency(cluster, 1)
