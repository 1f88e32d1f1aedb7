"""Compute nodes and page servers must stay within `memory_budget` however many sessions scan at once."""

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import pytest

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

BUDGET_MIB = 512
SESSION_COUNT = 64
IDLE_CURSOR_COUNT = 24
# 40,000 rows of 1 kB.
SCHEMA = """
    CREATE TABLE documents (id integer PRIMARY KEY, body text);
    INSERT INTO documents
    SELECT id, (SELECT string_agg(md5((id * 100 + part)::text), '') FROM generate_series(1, 32) AS part)
    FROM generate_series(1, 40000) AS id;
    ANALYZE documents
"""
SCAN = "SELECT sum(length(body)) FROM (SELECT body FROM documents LIMIT 20000) AS first_documents"


def start_documents_cluster(start_cluster, is_cold: bool):
    budgets = {f"{role}.memory_budget": f"{BUDGET_MIB}MiB" for role in ("compute", "pageserver")}
    cluster = start_cluster(budgets | ({"settings.max_resident_table_rows": 0} if is_cold else {}), computes=1)
    cluster.query(SCHEMA)
    if is_cold:
        cluster.tier(evict=True)
    return cluster


@pytest.mark.parametrize("is_cold", [False, True])
def test_concurrent_scans_stay_within_the_budget(start_cluster, is_cold: bool):
    """Idle cursors first take every permit to keep buffers, so the scans must advance without one."""
    cluster = start_documents_cluster(start_cluster, is_cold)
    barrier = Barrier(SESSION_COUNT)

    def run_scan(_):
        with cluster.connect_postgres() as connection:
            barrier.wait(120)
            assert connection.execute(SCAN).fetchone() == (20000 * 1024,)

    with cluster.connect_postgres() as connection, connection.transaction():
        for index in range(IDLE_CURSOR_COUNT):
            connection.execute(f"DECLARE cursor_{index} CURSOR FOR SELECT id, length(body) FROM documents ORDER BY id")
            connection.execute(f"MOVE 1000 IN cursor_{index}")
        with ThreadPoolExecutor(SESSION_COUNT) as executor:
            list(executor.map(run_scan, range(SESSION_COUNT)))
        rows = connection.execute(f"FETCH ALL FROM cursor_{IDLE_CURSOR_COUNT - 1}").fetchall()
        assert rows == [(key, 1024) for key in range(1001, 40001)]
    peaks = {name: get_peak_mib(cluster, name) for name in cluster.get_node_names("compute", "pageserver")}
    assert max(peaks.values()) <= BUDGET_MIB, peaks


def test_concurrent_index_scans_stay_within_the_budget(start_cluster):
    """Each session reads 30 MB of rows by their keys."""
    cluster = start_cluster({"compute.memory_budget": f"{BUDGET_MIB}MiB"}, log_nodes=1, computes=1)
    cluster.query("CREATE TABLE images (id int PRIMARY KEY, rank int, body text); CREATE INDEX ON images (rank)")
    cluster.query("INSERT INTO images SELECT id, id, repeat(md5(id::text), 1000) FROM generate_series(1, 1000) AS id")
    barrier = Barrier(SESSION_COUNT)

    def run_scan(_):
        with cluster.connect_postgres(options="-c enable_seqscan=off") as connection:
            barrier.wait(120)
            rows = connection.execute("SELECT sum(octet_length(body)) FROM images WHERE rank > 0").fetchall()
            assert rows == [(1000 * 32000,)]

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        list(executor.map(run_scan, range(SESSION_COUNT)))
    assert get_peak_mib(cluster, "compute-0") <= BUDGET_MIB
