"""Writes that wait for admission to the log must not take a node past its `memory_budget`."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Barrier

import psycopg
import pytest

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

XFAIL_REASON = (
    "crash: While the log slows writes, a compute node needs about 8 MB for each waiting commit of several MB, so "
    "many of them can take it past its `memory_budget`."
)
BUDGET_MIB = 512
ROW_BYTES = 100_000
ROW_COUNT = 45
SESSION_COUNT = 80


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_many_large_commits_stay_within_the_budget(start_cluster):
    """Commits 4.5 MB in each session at once."""
    budgets = {f"{role}.memory_budget": f"{BUDGET_MIB}MiB" for role in ("compute", "log")}
    cluster = start_cluster(budgets | {"log.disk_budget": "256MiB"}, computes=1)
    cluster.query("CREATE TABLE uploads (id bigserial PRIMARY KEY, body bytea); INSERT INTO uploads (body) VALUES ('')")
    barrier = Barrier(SESSION_COUNT)

    def upload_rows(_):
        with cluster.connect_postgres() as connection:
            connection.execute("BEGIN")
            with connection.cursor().copy("COPY uploads (body) FROM STDIN (FORMAT binary)") as copy:
                for _ in range(ROW_COUNT):
                    copy.write_row((os.urandom(ROW_BYTES),))
            barrier.wait(60)
            with suppress(psycopg.errors.DiskFull, psycopg.errors.SerializationFailure):
                connection.execute("COMMIT")

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        list(executor.map(upload_rows, range(SESSION_COUNT)))
    peaks = {name: get_peak_mib(cluster, name) for name in cluster.get_node_names("compute", "log")}
    assert max(peaks.values()) <= BUDGET_MIB, peaks
