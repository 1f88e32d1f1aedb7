"""The queue of a hot row advances at its usual rate after the page servers have evicted that row's recent versions."""

import time
from concurrent.futures import wait

import pytest

from harness import Cluster, wait_until
from harness.sessions import get_summary, open_sessions

GROUP_SIZE = 240
UPDATE = "UPDATE products SET stock = stock - 1 WHERE sku = 'sale'"
MAX_SLOWDOWN_FACTOR = 4


def drain_queue(cluster: Cluster, is_evicted: bool) -> None:
    def wait_for_waiters(expected_count: int) -> None:
        sql = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        wait_until(lambda: cluster.query(sql) == [(expected_count,)], f"{expected_count} waiters")

    with open_sessions(cluster, *[0] * (2 * GROUP_SIZE + 2)) as (holder, separator, *buyers):
        holder.run_checked("CREATE TABLE products (id int PRIMARY KEY, sku text UNIQUE, stock int)")
        holder.run_checked("INSERT INTO products VALUES (1, 'sale', 1000)")
        holder.run_checked(f"BEGIN; {UPDATE}")
        for session in (separator, *buyers):
            session.run_checked("BEGIN")
        early_updates = [buyer.start(f"{UPDATE}; COMMIT") for buyer in buyers[:GROUP_SIZE]]
        wait_for_waiters(GROUP_SIZE)
        separating_update = separator.start_blocked(UPDATE)
        late_updates = [buyer.start(f"{UPDATE}; COMMIT") for buyer in buyers[GROUP_SIZE:]]
        wait_for_waiters(2 * GROUP_SIZE + 1)

        start_time = time.monotonic()
        holder.run_checked("COMMIT")
        wait(early_updates)
        assert get_summary(separating_update) == "UPDATE 1"
        early_seconds = time.monotonic() - start_time
        cluster.tier(evict=is_evicted)
        separator.run_checked("COMMIT")
        finished_count = len(wait(late_updates, MAX_SLOWDOWN_FACTOR * early_seconds + 2).done)
        assert finished_count == GROUP_SIZE, f"the first {GROUP_SIZE} updates took {early_seconds:.1f} s"


@pytest.mark.xfail(reason="known issue", strict=True)
def test_queue_drains_after_eviction(shared_cluster: Cluster) -> None:
    drain_queue(shared_cluster, is_evicted=True)


def test_queue_drains_after_fold_control(shared_cluster: Cluster) -> None:
    drain_queue(shared_cluster, is_evicted=False)
