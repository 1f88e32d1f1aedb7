"""The requests and the work of range reads: over deleted keys, on resident tables and on cold rows."""

import statistics
import time
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.workload import load_history

DEQUEUE = "DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
DEQUEUE_COUNT = 200
DATA_OUTAGE = {"rules": [{"action": "fail", "methods": ["GET"], "key_contains": "/data/"}]}


def get_metric(cluster: Cluster, name: str) -> list[float]:
    """Returns the value on each page server."""
    names = cluster.get_node_names("pageserver")
    return [cluster.get_metrics(node).get(f"waterline_pageserver_{name}", 0) for node in names]


def measure_dequeues(cluster: Cluster, first_id: int) -> list[float]:
    """Returns, for each dequeue, the page servers' scans and the deleted keys that they read."""
    names = "scans_total", "scanned_deletions_total"
    old_counts = [sum(get_metric(cluster, name)) for name in names]
    with cluster.connect_postgres() as connection:
        connection.execute("SET enable_seqscan = off")
        for job_id in range(first_id, first_id + DEQUEUE_COUNT):
            assert connection.execute(DEQUEUE).fetchall() == [(job_id,)]
    return [(sum(get_metric(cluster, name)) - old) / DEQUEUE_COUNT for name, old in zip(names, old_counts, strict=True)]


@pytest.mark.parametrize("is_evicted", [False, True])
def test_dequeue_does_not_pay_for_finished_jobs(start_cluster, is_full_size, is_evicted):
    cluster = start_cluster({"settings.fold_interval_ms": 200}, computes=1)
    finished_count = 1_000_000 if is_full_size else 50_000
    cluster.query("CREATE TABLE jobs (id bigint PRIMARY KEY, payload text)")
    cluster.query(f"INSERT INTO jobs SELECT generate_series(0, {2 * DEQUEUE_COUNT - 1})")
    cluster.tier(evict=is_evicted)
    first_scan_count, _ = measure_dequeues(cluster, 0)
    if is_evicted:
        wait_until(lambda: min(get_metric(cluster, "resident_bytes")) > 0, "the queue to become resident")
    cluster.query(f"INSERT INTO jobs SELECT generate_series({2 * DEQUEUE_COUNT}, {finished_count + 3 * DEQUEUE_COUNT})")
    cluster.query(f"DELETE FROM jobs WHERE id < {finished_count}")
    # The first scan after the deletion reads each deleted key.
    measure_dequeues(cluster, finished_count)

    scan_count, deletion_count = measure_dequeues(cluster, finished_count + DEQUEUE_COUNT)
    assert scan_count <= 2 * first_scan_count
    assert deletion_count <= 32 * scan_count
    cluster.query("INSERT INTO jobs VALUES (12345)")
    assert cluster.query("SELECT min(id), count(*) FROM jobs") == [(12345, DEQUEUE_COUNT + 2)]


def test_dequeue_after_a_million_jobs_takes_at_most_twice_as_long(cluster, is_full_size):
    if not is_full_size:
        pytest.skip("compares times, which needs an idle machine")
    with cluster.connect_postgres() as connection:

        def time_dequeue(table: str) -> float:
            start_time = time.monotonic()
            assert connection.execute(DEQUEUE.replace("jobs", table)).rowcount == 1
            return time.monotonic() - start_time

        connection.execute("CREATE TABLE jobs (id bigserial PRIMARY KEY); CREATE TABLE fresh (id bigint PRIMARY KEY)")
        connection.execute(f"INSERT INTO jobs SELECT FROM generate_series(1, {DEQUEUE_COUNT})")
        for last_id in range(1000, 1_000_001, 1000):
            connection.execute("INSERT INTO jobs SELECT FROM generate_series(1, 1000)")
            connection.execute(f"DELETE FROM jobs WHERE id < {last_id}")
            time_dequeue("jobs")
        connection.execute(f"INSERT INTO fresh SELECT generate_series(1, {DEQUEUE_COUNT})")
        runs = [(time_dequeue("jobs"), time_dequeue("fresh")) for _ in range(DEQUEUE_COUNT)]
    seconds, fresh_seconds = map(statistics.median, zip(*runs, strict=True))
    print(f"{1000 * seconds:.2f} ms after a million jobs, {1000 * fresh_seconds:.2f} ms in a new queue")
    assert seconds <= 2 * fresh_seconds


def test_range_of_a_resident_table_is_read_without_column_files(start_cluster):
    cluster = start_cluster({"settings.resident_tables": ["items"], "settings.max_resident_table_rows": 0}, computes=1)
    cluster.query("CREATE TABLE items (id integer PRIMARY KEY, code integer UNIQUE)")
    cluster.query("INSERT INTO items SELECT id, -id FROM generate_series(1, 20000) AS id")
    cluster.tier(evict=True)
    wait_until(lambda: min(get_metric(cluster, "resident_tables")) == 2, "the table and its index to become resident")
    cluster.query("DELETE FROM items WHERE id % 2 = 0 AND id < 1000")
    cluster.restart_node("compute-0")
    cluster.set_object_store_faults(DATA_OUTAGE)
    with cluster.connect_postgres() as connection:
        connection.execute("SET enable_seqscan = off")
        assert connection.execute("SELECT id FROM items WHERE id > 995 ORDER BY id LIMIT 3").fetchall() == [
            (997,),
            (999,),
            (1000,),
        ]
        assert connection.execute("SELECT count(id) FROM items WHERE code >= -2000").fetchall() == [(1501,)]


def test_scan_is_exact_when_a_table_is_resident_on_only_one_server(start_cluster):
    settings = {"settings.resident_tables": ["items"], "pageserver-0.disk_budget": "16MiB"}
    cluster = start_cluster(settings, computes=1, page_servers=2)
    cluster.query("CREATE TABLE items (id integer PRIMARY KEY, payload bytea)")
    cluster.query("INSERT INTO items SELECT id, sha512(int4send(id)) FROM generate_series(1, 80000) AS id")
    cluster.tier(evict=True)
    message = "public.items cannot be kept resident"
    wait_until(
        lambda: any(message in text for text in cluster.get_status()["problems"]), "the status to name the table"
    )
    wait_until(lambda: get_metric(cluster, "resident_tables") == [0, 1], "the copy on the larger server")

    cluster.pause_node("transcoder-0")
    cluster.query("DELETE FROM items WHERE id <= 500")
    assert cluster.query("SELECT id FROM items ORDER BY id LIMIT 40") == [(id,) for id in range(501, 541)]
    assert cluster.query("SELECT count(*) FROM items") == [(79_500,)]
    cluster.resume_node("transcoder-0")


@pytest.mark.parametrize("sort_column", ["placed_at", "order_id"])
def test_lines_of_the_newest_orders_are_read_in_one_batch(start_cluster, sort_column):
    cluster = start_cluster({"settings.max_resident_table_rows": 0}, computes=1)
    load_history(cluster, 20_000)
    cluster.tier(evict=True)
    [(customer_id,)] = cluster.query("SELECT customer_id FROM orders GROUP BY 1 HAVING count(*) = 25 LIMIT 1")
    newest_ids = f"SELECT order_id FROM orders WHERE customer_id = {customer_id} ORDER BY {sort_column} DESC LIMIT 10"
    query = f"SELECT order_id, line_number FROM ({newest_ids}) AS newest JOIN order_lines USING (order_id)"
    batch_metric = 'waterline_client_fast_paths_total{path="range_batch"}'
    old_batch_count = cluster.get_metrics("compute-0").get(batch_metric, 0)
    rows = cluster.query(query)
    assert cluster.get_metrics("compute-0").get(batch_metric, 0) == old_batch_count + 1
    assert sorted(rows) == sorted(cluster.query(query, "duckdb"))


def test_wide_rows_are_read_and_locked_in_bounded_replies(start_cluster, is_full_size):
    cluster = start_cluster(computes=1, page_servers=2)
    row_count, row_bytes = (100, 10_000_000) if is_full_size else (24, 3_000_000)
    cluster.query("CREATE TABLE documents (id integer PRIMARY KEY, kind integer, body text)")
    cluster.query("CREATE INDEX ON documents (kind)")
    for row_id in range(row_count):
        cluster.query(f"INSERT INTO documents VALUES ({row_id}, 1, repeat('x', {row_bytes + row_id}))")
    expected_rows = [(row_id, row_bytes + row_id) for row_id in range(row_count)]
    ids = f"id = ANY (ARRAY{list(range(row_count))})"
    with cluster.connect_postgres() as connection:
        connection.execute("SET enable_seqscan = off")
        for condition in ("kind = 1", ids, f"{ids} FOR UPDATE"):
            rows = connection.execute(f"SELECT id, octet_length(body) FROM documents WHERE {condition}").fetchall()
            assert sorted(rows) == expected_rows
    assert sum(get_metric(cluster, "divided_reads_total")) > 0


def get_compute_memory_bytes(cluster: Cluster, field_name: str) -> int:
    """Returns a field of the compute node's /proc/PID/status, which excludes PostgreSQL."""
    status = Path(f"/proc/{cluster.get_node_status('compute-0')['pid']}/status").read_text()
    return int(status.split(f"{field_name}:")[1].split()[0]) * 1024


def test_statement_holds_few_of_its_wide_rows_at_once(start_cluster):
    cluster = start_cluster(computes=1, page_servers=2)
    row_count, row_bytes = 300, 1_000_000
    cluster.query("CREATE TABLE documents (id integer PRIMARY KEY, kind integer, code integer UNIQUE, body text)")
    cluster.query("CREATE INDEX ON documents (kind)")
    for start in range(0, row_count, 10):
        ids = f"generate_series({start}, {start + 9}) AS id"
        cluster.query(f"INSERT INTO documents SELECT id, 1, id, repeat('x', {row_bytes} + id) FROM {ids}")
    cluster.restart_node("compute-0")
    old_peak_bytes = get_compute_memory_bytes(cluster, "VmHWM")
    values = f"ANY (ARRAY{list(range(-5, row_count))})"
    with cluster.connect_postgres() as connection:
        connection.execute("SET enable_seqscan = off; BEGIN; DELETE FROM documents WHERE id = 70")
        connection.execute("UPDATE documents SET body = '' WHERE id = 100")
        expected = [(row_id, 0 if row_id == 100 else row_bytes + row_id) for row_id in range(row_count) if row_id != 70]
        for condition in ("kind = 1", f"id = {values}", f"code = {values}", "kind = 1 FOR UPDATE"):
            rows = connection.execute(f"SELECT id, octet_length(body) FROM documents WHERE {condition}").fetchall()
            assert rows == expected, condition
    growth_bytes = get_compute_memory_bytes(cluster, "VmHWM") - old_peak_bytes
    print(f"peak memory grew by {growth_bytes >> 20} MiB")
    assert growth_bytes < row_count * row_bytes


def test_cursors_beyond_the_budget_hold_no_buffers_and_keep_their_snapshot(start_cluster):
    cluster = start_cluster({"compute.memory_budget": "128MiB"}, computes=1)
    row_count, cursor_count = 120_000, 150
    cluster.query("CREATE TABLE events (id integer PRIMARY KEY, body text)")
    cluster.query(f"INSERT INTO events SELECT id, md5(id::text) FROM generate_series(1, {row_count}) AS id")
    cluster.tier(evict=True)
    cluster.query("DELETE FROM events WHERE id % 11 = 0; UPDATE events SET body = '' WHERE id % 7 = 0")
    expected = cluster.query("SELECT * FROM events ORDER BY id")
    with cluster.connect_postgres() as connection:

        def open_cursors(indexes: range) -> int:
            for index in indexes:
                query = f"SELECT * FROM events ORDER BY id {'DESC' if index % 2 else ''}"
                connection.execute(f"DECLARE cursor_{index} CURSOR FOR {query}; MOVE 20000 cursor_{index}")
            return get_compute_memory_bytes(cluster, "RssAnon")

        connection.execute("BEGIN")
        old_bytes = open_cursors(range(50))
        growth_bytes = open_cursors(range(50, cursor_count)) - old_bytes
        print(f"100 further cursors took {growth_bytes >> 20} MiB")
        assert growth_bytes < 50 << 20
        cluster.query("DELETE FROM events WHERE id % 2 = 0")
        for index in (0, 1, cursor_count - 2, cursor_count - 1):
            rows = connection.execute(f"FETCH 40000 cursor_{index}").fetchall()
            cluster.tier(evict=index == cursor_count - 2)
            rows += connection.execute(f"FETCH ALL cursor_{index}").fetchall()
            assert rows == (expected[::-1] if index % 2 else expected)[20000:]
