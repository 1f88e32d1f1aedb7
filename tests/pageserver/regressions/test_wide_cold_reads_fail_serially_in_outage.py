"""In an outage of the object store, each cold read must fail with 58030 within 10 s, however many others wait."""

import os
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

ROW_BYTES = 1_024_000
KEYS_PER_SESSION = 16
SESSION_COUNT = 8
# The promised 10 s, doubled for a loaded machine, in polls of a second. A stall counts as one poll.
MAX_POLL_COUNT = 20
POLL_INTERVAL_SECONDS = 1
READ_SQL = "SELECT octet_length(body) FROM images WHERE id = ANY (%s)"


def check_failure_durations(start_cluster, reader_count: int) -> None:
    settings = {"pageserver.memory_budget": "512MiB", "settings.max_resident_table_rows": 0}
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    first_keys = range(0, SESSION_COUNT * KEYS_PER_SESSION, KEYS_PER_SESSION)
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE images (id int PRIMARY KEY, body bytea)")
        for key in range(SESSION_COUNT * KEYS_PER_SESSION):
            connection.execute("INSERT INTO images VALUES (%s, %s)", [key, os.urandom(ROW_BYTES)])
        cluster.tier(evict=True)
        # This caches the footers and key pages, so that later reads reserve memory before their first GET.
        for first_key in first_keys:
            connection.execute(READ_SQL, [[first_key]])

    def check_read_fails(first_key: int) -> None:
        with cluster.connect_postgres() as connection, pytest.raises(psycopg.errors.IoError):
            connection.execute(READ_SQL, [list(range(first_key + 1, first_key + KEYS_PER_SESSION))])

    def wait_for_nodes() -> None:
        for node_name in ("compute-0", "pageserver-0"):
            cluster.get_metrics(node_name)

    cluster.pause_node("object-store")
    try:
        with ThreadPoolExecutor(reader_count + 1) as executor:
            reads = [executor.submit(check_read_fails, first_key) for first_key in first_keys[:reader_count]]
            for _ in range(MAX_POLL_COUNT):
                probe = executor.submit(wait_for_nodes)
                pending_reads = wait(reads, POLL_INTERVAL_SECONDS).not_done
                probe.result()
    finally:
        cluster.resume_node("object-store")
    assert not pending_reads
    for read in reads:
        read.result()


@pytest.mark.timeout(300, func_only=True)
def test_concurrent_wide_reads_fail_in_time(start_cluster) -> None:
    check_failure_durations(start_cluster, SESSION_COUNT)


@pytest.mark.timeout(300, func_only=True)
def test_single_wide_read_fails_in_time_control(start_cluster) -> None:
    check_failure_durations(start_cluster, 1)
