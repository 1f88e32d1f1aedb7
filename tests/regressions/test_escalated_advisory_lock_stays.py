"""An advisory lock must be free on other nodes once its transaction has ended, however many locks that took."""

import time

import pytest

from harness import Cluster


def try_lock_after_commit(cluster: Cluster, lock_count: int) -> bool:
    with cluster.connect_postgres(0) as holder:
        holder.execute("SELECT pg_advisory_lock(0)")
        holder.execute(f"SELECT count(pg_advisory_xact_lock(id)) FROM generate_series(1, {lock_count}) id")
        time.sleep(3)
        return cluster.query("SELECT pg_try_advisory_lock(1)", compute_index=1)[0][0]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_many_advisory_locks_end_with_their_transaction(cluster: Cluster) -> None:
    assert try_lock_after_commit(cluster, 27_000)


def test_few_advisory_locks_end_with_their_transaction_control(cluster: Cluster) -> None:
    assert try_lock_after_commit(cluster, 3_000)
