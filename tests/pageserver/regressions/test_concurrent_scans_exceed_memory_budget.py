"""Compute nodes and page servers must stay within `memory_budget` however many sessions scan at once."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Barrier

import psycopg
import pytest

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

XFAIL_REASON = (
    "crash: The memory of running scans has no common limit, so many concurrent scans can take a compute node "
    "and the page servers past their `memory_budget`."
)
BUDGET_MIB = 512
SESSION_COUNT = 64
# 40,000 rows of 1 kB.
SCHEMA = """
    CREATE TABLE documents (id integer PRIMARY KEY, body text);
    INSERT INTO documents
    SELECT id, (SELECT string_agg(md5((id * 100 + part)::text), '') FROM generate_series(1, 32) AS part)
    FROM generate_series(1, 40000) AS id;
    ANALYZE documents
"""
SCAN = "SELECT sum(length(body)) FROM (SELECT body FROM documents LIMIT 20000) AS first_documents"


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_concurrent_scans_stay_within_the_budget(start_cluster):
    budgets = {f"{role}.memory_budget": f"{BUDGET_MIB}MiB" for role in ("compute", "pageserver")}
    cluster = start_cluster(budgets, computes=1)
    cluster.query(SCHEMA)
    barrier = Barrier(SESSION_COUNT)

    def run_scan(_):
        with cluster.connect_postgres(options="-c statement_timeout=10s") as connection:
            barrier.wait(60)
            with suppress(psycopg.errors.QueryCanceled, psycopg.errors.SerializationFailure):
                assert connection.execute(SCAN).fetchone() == (20000 * 1024,)

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        list(executor.map(run_scan, range(SESSION_COUNT)))
    peaks = {name: get_peak_mib(cluster, name) for name in cluster.get_node_names("compute", "pageserver")}
    assert max(peaks.values()) <= BUDGET_MIB, peaks
