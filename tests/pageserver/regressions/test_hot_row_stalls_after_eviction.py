"""The waiters of a hot row do not each read all its evicted versions."""

from concurrent.futures import wait

from harness import Cluster, wait_until
from harness.sessions import get_summary, open_sessions

GROUP_SIZE = 240
UPDATE = "UPDATE products SET stock = stock - 1 WHERE sku = 'sale'"
MAX_TRACES_PER_WAITER = 10


def count_traces(cluster: Cluster) -> float:
    nodes = cluster.get_node_names("pageserver")
    return sum(cluster.get_metrics(node).get("waterline_pageserver_version_traces_total", 0) for node in nodes)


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

        holder.run_checked("COMMIT")
        wait(early_updates)
        assert get_summary(separating_update) == "UPDATE 1"
        cluster.tier(evict=is_evicted)
        initial_count = count_traces(cluster)
        separator.run_checked("COMMIT")
        wait(late_updates)
        assert 0 < count_traces(cluster) - initial_count < MAX_TRACES_PER_WAITER * GROUP_SIZE
        assert holder.run("SELECT stock FROM products") == str(1000 - 2 * GROUP_SIZE - 2)


def test_queue_drains_after_eviction(shared_cluster: Cluster) -> None:
    drain_queue(shared_cluster, is_evicted=True)


def test_queue_drains_after_fold_control(shared_cluster: Cluster) -> None:
    drain_queue(shared_cluster, is_evicted=False)
