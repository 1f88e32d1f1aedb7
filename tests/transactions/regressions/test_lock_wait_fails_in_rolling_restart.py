"""A lock wait survives the planned restarts of page servers that do not own its row."""

import time

from harness import Cluster, wait_until
from harness.sessions import get_summary, open_sessions

RESTART_INTERVAL_SECONDS = 19


def wait_during_restarts(cluster: Cluster, restart_count: int) -> None:
    def list_servers_without_waiters() -> list[str]:
        names = cluster.get_node_names("pageserver")
        return [name for name in names if not cluster.get_metrics(name)["waterline_pageserver_lock_waiters"]]

    with open_sessions(cluster, 0, 1) as (holder, waiter):
        holder.run_checked(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)"
        )
        holder.run_checked("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1")
        update = waiter.start_blocked("UPDATE accounts SET balance = 2 WHERE id = 1")
        wait_until(lambda: len(list_servers_without_waiters()) == 3, "the metric of the waiter")
        start_time = time.monotonic()
        for index, name in enumerate(list_servers_without_waiters()):
            time.sleep(max(0, start_time + index * RESTART_INTERVAL_SECONDS - time.monotonic()))
            if index < restart_count:
                cluster.run_command("hand-over", name)
                cluster.restart_node(name)
        time.sleep(5)
        holder.run_checked("COMMIT")
        assert get_summary(update) == "UPDATE 1", update.result()


def test_lock_wait_survives_three_restarts(start_cluster) -> None:
    wait_during_restarts(start_cluster(page_servers=4), restart_count=3)


def test_lock_wait_survives_one_restart_control(start_cluster) -> None:
    wait_during_restarts(start_cluster(page_servers=4), restart_count=1)
