"""Nodes must stay within `memory_budget` while all of `max_backends` commit large transactions."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Barrier

import psycopg
import pytest

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

BUDGET_MIB = 512
ROLES = ("compute", "compactor")
SESSION_COUNT = 900
INSERT_SQL = "INSERT INTO uploads (body) SELECT %b::bytea FROM generate_series(1, 45)"


@pytest.mark.timeout(1200, func_only=True)
def test_commits_of_many_backends(start_cluster, is_full_size: bool) -> None:
    if not is_full_size:
        pytest.skip("starts 900 backends, which needs --full-size")
    budgets = {f"{role}.memory_budget": f"{BUDGET_MIB}MiB" for role in ROLES}
    cluster = start_cluster(budgets | {"log.disk_budget": "256MiB"}, page_servers=1, computes=1)
    cluster.query("CREATE TABLE uploads (id bigserial PRIMARY KEY, body bytea)")
    barrier = Barrier(SESSION_COUNT)

    def upload_rows(_) -> None:
        with cluster.connect_postgres() as connection:
            connection.execute("BEGIN")
            with suppress(psycopg.errors.SerializationFailure):
                connection.execute(INSERT_SQL, [os.urandom(100_000)])
            barrier.wait(600)
            with suppress(psycopg.errors.DiskFull, psycopg.errors.SerializationFailure):
                connection.execute("COMMIT")

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        list(executor.map(upload_rows, range(SESSION_COUNT)))
    peaks = {name: get_peak_mib(cluster, name) for name in cluster.get_node_names(*ROLES)}
    assert max(peaks.values()) <= BUDGET_MIB, peaks
