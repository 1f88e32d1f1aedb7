"""A transaction that locks a table and notifies delivers its notification, and does not stop later ones."""

import pytest

from harness import Cluster

DELIVERY_TIMEOUT_SECONDS = 60


@pytest.mark.parametrize(
    "locking_sql", ["LOCK TABLE jobs IN EXCLUSIVE MODE", "ALTER TABLE jobs ADD IF NOT EXISTS state text"]
)
def test_notifications_follow_table_lock(cluster: Cluster, locking_sql: str) -> None:
    with cluster.connect_postgres(0) as sender, cluster.connect_postgres(1) as listener:
        sender.execute("CREATE TABLE jobs (id int PRIMARY KEY, state text)")
        listener.execute("LISTEN jobs")
        with sender.transaction():
            sender.execute(locking_sql)
            sender.execute("INSERT INTO jobs VALUES (1, 'new')")
            sender.execute("NOTIFY jobs, 'first'")
        sender.execute("NOTIFY jobs, 'second'")
        payloads = [each.payload for each in listener.notifies(timeout=DELIVERY_TIMEOUT_SECONDS, stop_after=2)]
        assert payloads == ["first", "second"], f"the payloads after {DELIVERY_TIMEOUT_SECONDS} s"
