"""DDL must complete beside transactions of two other compute nodes that queue for one row."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster
from harness.sessions import open_sessions

# The queue of 14 writers takes 10.5 seconds, and a writer of compute-1 gets the row every 5.25 seconds.
LOCK_SECONDS = 0.75
WRITER_COMPUTE_INDEXES = [1, 2, 2, 2, 2, 2, 2] * 2
START_INTERVAL_SECONDS = 0.04


@pytest.fixture(scope="module")
def three_node_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(computes=3)


def add_column_beside_writers(cluster: Cluster, compute_indexes: list[int]) -> None:
    stop_event, start_barrier = threading.Event(), threading.Barrier(len(compute_indexes) + 1, timeout=60)

    def run_writer(writer_index: int, compute_index: int) -> None:
        with cluster.connect_postgres(compute_index) as connection:
            connection.execute("BEGIN; TABLE accounts")
            start_barrier.wait()
            time.sleep(writer_index * START_INTERVAL_SECONDS)
            while not stop_event.is_set():
                connection.execute("SELECT FROM accounts WHERE id = 1 FOR UPDATE")
                stop_event.wait(LOCK_SECONDS)
                connection.execute("COMMIT; BEGIN")

    with ThreadPoolExecutor(len(compute_indexes)) as executor, cluster.connect_postgres(0) as migration:
        migration.execute("DROP TABLE IF EXISTS accounts; CREATE TABLE accounts (id int PRIMARY KEY)")
        migration.execute("INSERT INTO accounts VALUES (1)")
        writers = [executor.submit(run_writer, *indexes) for indexes in enumerate(compute_indexes)]
        try:
            start_barrier.wait()
            time.sleep(2)
            migration.execute("SET statement_timeout = '45s'")
            migration.execute("ALTER TABLE accounts ADD COLUMN note text")
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()


def test_writers_on_two_nodes(three_node_cluster: Cluster):
    add_column_beside_writers(three_node_cluster, WRITER_COMPUTE_INDEXES)


def test_writers_on_one_node_control(three_node_cluster: Cluster):
    add_column_beside_writers(three_node_cluster, [1] * len(WRITER_COMPUTE_INDEXES))


def test_remote_row_holder_passes_queued_request(three_node_cluster: Cluster):
    """The chain from the table's holder leads through a third node to a session behind the DDL's request."""
    with open_sessions(three_node_cluster, 0, 1, 2, 1) as (migration, table_holder, remote_holder, last_holder):
        migration.run_checked("CREATE TABLE orders (); CREATE TABLE counters AS SELECT generate_series(1, 2) AS id")
        first_lock, second_lock = (f"SELECT FROM counters WHERE id = {row_id} FOR UPDATE" for row_id in (1, 2))
        last_holder.run_checked(f"BEGIN; {second_lock}")
        futures = [
            remote_holder.start_blocked(f"BEGIN; {first_lock}; {second_lock}; COMMIT"),
            table_holder.start_blocked(f"BEGIN; TABLE orders; {first_lock}; COMMIT"),
            migration.start_blocked("ALTER TABLE orders ADD note text"),
        ]
        last_holder.run_checked("TABLE orders; COMMIT")
        assert [future.result().sqlstate for future in futures] == [None] * 3
