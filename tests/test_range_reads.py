"""The requests and the work of range reads: over deleted keys, on resident tables and on cold rows."""

import pytest

from harness import Cluster, wait_until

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
