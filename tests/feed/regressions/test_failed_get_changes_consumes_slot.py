"""A call of `pg_logical_slot_get_binary_changes` that fails as "not committed" must leave its changes in the slot."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

import psycopg
import pytest

from harness.cluster import Cluster
from harness.polling import wait_until
from harness.slow_disk import LogDisks

ROW_COUNT = 100
SYNC_SECONDS = 3
GET_CHANGES = """SELECT data FROM pg_logical_slot_get_binary_changes(
    'consumer', NULL, NULL, 'proto_version', '1', 'publication_names', 'shop')"""


@contextmanager
def pause_followers(cluster: Cluster, leader: str | None) -> Iterator[None]:
    followers = [name for name in cluster.get_node_names("log") if name != leader]
    cluster.pause_node(*followers)
    try:
        yield
    finally:
        cluster.resume_node(*followers)


def count_inserts(connection: psycopg.Connection) -> int:
    return sum(data[:1] == b"I" for (data,) in connection.execute(GET_CHANGES).fetchall())


def consume_slot(cluster: Cluster, fault: str) -> tuple[str | None, int]:
    """Returns the SQLSTATE of the first call, and the number of inserts in its result and in that of a retry."""
    # Slow syncs only widen the interval between the call's two log records.
    disks = LogDisks(cluster)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE PUBLICATION shop FOR TABLE orders")
    cluster.query("SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')")
    cluster.query(f"INSERT INTO orders SELECT generate_series(1, {ROW_COUNT})")
    leader, sqlstate, insert_count = cluster.get_leader(), None, 0
    with cluster.connect_postgres(0) as consumer, cluster.connect_postgres(1) as observer:

        def is_slot_active() -> bool:
            return observer.execute("SELECT active FROM pg_replication_slots").fetchall() == [(True,)]

        wait_until(lambda: not is_slot_active(), "the release of the new slot")
        with ThreadPoolExecutor(1) as executor, disks.delay_syncs(SYNC_SECONDS):
            call = executor.submit(count_inserts, consumer)
            wait_until(is_slot_active, "the call to acquire the slot")
            time.sleep(SYNC_SECONDS / 3)
            if fault == "cancel":
                consumer.cancel_safe()
            with pause_followers(cluster, leader) if fault == "log_outage" else nullcontext():
                try:
                    insert_count = call.result()
                except psycopg.Error as error:
                    sqlstate = error.sqlstate or "08006"
        wait_until(lambda: not is_slot_active(), "the release of the slot", ignored_errors=(psycopg.OperationalError,))
        return sqlstate, insert_count + count_inserts(observer)


@pytest.mark.parametrize("fault", ["log_outage", "cancel"])
def test_failed_call_consumes_nothing(start_cluster, fault: str) -> None:
    cluster = start_cluster({"settings.retry_timeout_ms": 15_000})
    sqlstate, insert_count = consume_slot(cluster, fault)
    is_outcome_unknown = sqlstate is not None and sqlstate.startswith("08")
    assert is_outcome_unknown or insert_count == ROW_COUNT, f"{insert_count} of {ROW_COUNT} inserts after {sqlstate}"
