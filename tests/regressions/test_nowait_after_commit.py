"""LOCK TABLE NOWAIT must succeed once the previous holder's COMMIT has returned."""

import psycopg
import pytest

from harness import Cluster

ROUND_COUNT = 3000


def count_refusals(cluster: Cluster, end_statement: str) -> int:
    cluster.query("CREATE TABLE jobs (id int PRIMARY KEY)")
    refusal_count = 0
    with cluster.connect_postgres(0) as first, cluster.connect_postgres(1) as second:
        for index in range(ROUND_COUNT):
            connection = (first, second)[index % 2]
            try:
                connection.execute("BEGIN; LOCK TABLE jobs IN EXCLUSIVE MODE NOWAIT")
            except psycopg.errors.LockNotAvailable:
                refusal_count += 1
            connection.execute(end_statement)
    return refusal_count


def test_lock_is_free_after_commit(cluster: Cluster):
    assert count_refusals(cluster, "COMMIT") == 0


def test_lock_is_free_after_commit_control(cluster: Cluster):
    assert count_refusals(cluster, "ROLLBACK") == 0
