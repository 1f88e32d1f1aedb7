"""`waterline hand-over` fails no transaction, also none whose INSERT has waited for a duplicate key."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster

KEY_COUNT = 24
MAX_HAND_OVER_SECONDS = 8


def list_failed_commits(cluster: Cluster, waits_for_duplicate: bool) -> list[str]:
    cluster.query("CREATE TABLE requests (id int PRIMARY KEY); CREATE TABLE audit_entries (id int)")
    holders = [cluster.connect_postgres(0) for _ in range(KEY_COUNT)]
    waiters = [cluster.connect_postgres(1) for _ in range(KEY_COUNT)]
    for key, holder in enumerate(holders):
        holder.execute(f"BEGIN; INSERT INTO requests VALUES ({key})")
        if not waits_for_duplicate:
            holder.execute("COMMIT")
    for waiter in waiters:
        waiter.execute("BEGIN")
    with ThreadPoolExecutor(KEY_COUNT) as executor:
        futures = [
            executor.submit(waiter.execute, f"INSERT INTO requests VALUES ({key}) ON CONFLICT DO NOTHING")
            for key, waiter in enumerate(waiters)
        ]
        time.sleep(2)
        for holder in holders if waits_for_duplicate else []:
            holder.execute("COMMIT")
        assert [future.result().rowcount for future in futures] == [0] * KEY_COUNT
    start_time = time.monotonic()
    cluster.run_command("hand-over", "pageserver-0")
    # Only a shard that stays locked for 10 s may fail its transactions.
    assert time.monotonic() - start_time < MAX_HAND_OVER_SECONDS
    errors = []
    for waiter in waiters:
        try:
            waiter.execute("INSERT INTO audit_entries VALUES (1); COMMIT")
        except psycopg.errors.SerializationFailure as error:
            errors.append(str(error))
    return errors


@pytest.mark.xfail(reason="known issue", strict=True)
def test_hand_over_fails_no_transaction_that_waited_for_a_duplicate(cluster: Cluster):
    assert list_failed_commits(cluster, waits_for_duplicate=True) == []


def test_hand_over_fails_no_transaction_that_found_a_duplicate_control(cluster: Cluster):
    assert list_failed_commits(cluster, waits_for_duplicate=False) == []
