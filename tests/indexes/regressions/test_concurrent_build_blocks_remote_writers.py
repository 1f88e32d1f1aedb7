"""A concurrent index build must not block new writers for as long as another writer's transaction stays open."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import Cluster
from harness.sessions import Session, open_sessions

WRITE_TIMEOUT_SECONDS = 10


def check_insert_completes(cluster: Cluster, statement: str) -> None:
    with open_sessions(cluster, 0, 1, 1, 1) as (migration, early_writer, long_writer, late_writer):
        migration.run_checked("CREATE TABLE orders (id int PRIMARY KEY, total int)")
        migration.run_checked("CREATE INDEX by_total ON orders (total)")
        early_writer.run_checked("BEGIN; INSERT INTO orders VALUES (1)")
        build = migration.start_blocked(statement)
        long_writer.run_checked("BEGIN; INSERT INTO orders VALUES (2)")
        early_writer.run_checked("COMMIT")
        time.sleep(2)
        completed, _ = wait([late_writer.start("INSERT INTO orders VALUES (3)")], WRITE_TIMEOUT_SECONDS)
        long_writer.run_checked("COMMIT")
        assert build.result().sqlstate is None
        assert completed


@pytest.mark.parametrize(
    "statement", ["CREATE INDEX CONCURRENTLY ON orders (total)", "REINDEX INDEX CONCURRENTLY by_total"]
)
def test_insert_during_build(shared_cluster: Cluster, statement: str):
    check_insert_completes(shared_cluster, statement)


def test_insert_during_drop_control(shared_cluster: Cluster):
    check_insert_completes(shared_cluster, "DROP INDEX CONCURRENTLY by_total")


def test_overlapping_writers_do_not_starve_build(shared_cluster: Cluster):
    stop_event = threading.Event()

    def run_writer(index: int, session: Session) -> None:
        stop_event.wait(1.5 * index)
        while not stop_event.is_set():
            session.run_checked("BEGIN; INSERT INTO orders VALUES (1)")
            stop_event.wait(6)
            session.run_checked("COMMIT")

    with open_sessions(shared_cluster, 0, 1, 1, 1, 1) as (migration, *sessions), ThreadPoolExecutor(4) as executor:
        migration.run_checked("CREATE TABLE orders (total int); SET enable_seqscan = off")
        writers = [executor.submit(run_writer, index, session) for index, session in enumerate(sessions)]
        try:
            time.sleep(5)
            migration.run_checked("CREATE INDEX CONCURRENTLY ON orders (total)")
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
        assert migration.run("SELECT total FROM orders WHERE total = 1") == sessions[0].run("TABLE orders")
