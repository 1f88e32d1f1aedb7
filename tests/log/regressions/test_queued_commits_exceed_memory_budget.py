"""Writes that wait for admission to the log must not take a node past its `memory_budget`."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Barrier

import psycopg
import pytest

from harness import wait_until
from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

BUDGET_MIB = 512
ROW_BYTES = 100_000
ROW_COUNT = 45
SESSION_COUNT = 80
WAITER_COUNT = 24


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
            barrier.wait(120)
            with suppress(psycopg.errors.DiskFull, psycopg.errors.SerializationFailure):
                connection.execute("COMMIT")

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        list(executor.map(upload_rows, range(SESSION_COUNT)))
    peaks = {name: get_peak_mib(cluster, name) for name in cluster.get_node_names("compute", "log")}
    assert max(peaks.values()) <= BUDGET_MIB, peaks


def test_commits_that_wait_for_a_large_commit_do_not_block_it(start_cluster):
    """The waiting commits together exceed the compute node's memory for records, and check their keys at COMMIT."""
    cluster = start_cluster({"compute.memory_budget": f"{BUDGET_MIB}MiB"}, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE uploads (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, body bytea)")
    insert = "INSERT INTO uploads VALUES (%s, %s)"

    def insert_duplicate(key: int) -> None:
        with cluster.connect_postgres() as connection, pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute(insert, (key, os.urandom(900_000)))

    with ThreadPoolExecutor(WAITER_COUNT) as executor, cluster.connect_postgres() as connection:
        with connection.transaction():
            for key in range(WAITER_COUNT):
                connection.execute(insert, (key, os.urandom(ROW_BYTES)))
            connection.execute("SET CONSTRAINTS ALL IMMEDIATE")
            results = executor.map(insert_duplicate, range(WAITER_COUNT))
            query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'INSERT%'"
            wait_until(lambda: cluster.query(query) == [(WAITER_COUNT,)], "the waiting commits")
        list(results)
    assert cluster.query("SELECT count(*), max(length(body)) FROM uploads") == [(WAITER_COUNT, ROW_BYTES)]
