"""An INSERT that waits for its primary key must hold no later unique key, also if its deferrable value is locked."""

from harness import Cluster
from harness.sessions import get_summary, open_sessions

ROUND_COUNT = 20


def collect_outcomes(cluster: Cluster, rank: int) -> set[tuple[str, str]]:
    outcomes = set()
    with open_sessions(cluster, 0, 1) as (holder, waiter):
        holder.run_checked("CREATE TABLE jobs (id int PRIMARY KEY, name text UNIQUE, rank int UNIQUE DEFERRABLE)")
        # The outcome depends on the keys' shards and on the order of their replies.
        for key in range(ROUND_COUNT):
            holder.run_checked("DELETE FROM jobs")
            holder.run_checked(f"BEGIN; INSERT INTO jobs VALUES ({key}, NULL, 1)")
            waiter.run_checked("BEGIN")
            future = waiter.start_blocked(f"INSERT INTO jobs VALUES ({key}, 'job {key}', {rank})")
            summary = holder.run(f"UPDATE jobs SET name = 'job {key}'")
            holder.run_checked("COMMIT")
            outcomes.add((summary, get_summary(future)))
            waiter.run_checked("ROLLBACK")
    return outcomes


def test_insert_of_locked_value(shared_cluster: Cluster) -> None:
    assert collect_outcomes(shared_cluster, rank=1) == {("UPDATE 1", "23505")}


def test_insert_of_locked_value_control(shared_cluster: Cluster) -> None:
    assert collect_outcomes(shared_cluster, rank=2) == {("UPDATE 1", "23505")}
