"""A transaction that locks a table and notifies delivers its notification, and does not stop later ones."""

import pytest

from harness import Cluster

XFAIL_REASON = (
    "hang: After a transaction that notifies and also runs LOCK TABLE, or DDL that changes nothing, no listener gets "
    "any notification until the next schema change."
)
DELIVERY_TIMEOUT_SECONDS = 10


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_notifications_follow_table_lock(cluster: Cluster) -> None:
    with cluster.connect_postgres(0) as sender, cluster.connect_postgres(1) as listener:
        sender.execute("CREATE TABLE jobs (id int PRIMARY KEY, state text)")
        listener.execute("LISTEN jobs")
        with sender.transaction():
            sender.execute("LOCK TABLE jobs IN EXCLUSIVE MODE")
            sender.execute("INSERT INTO jobs VALUES (1, 'new')")
            sender.execute("NOTIFY jobs, 'first'")
        sender.execute("NOTIFY jobs, 'second'")
        payloads = [each.payload for each in listener.notifies(timeout=DELIVERY_TIMEOUT_SECONDS, stop_after=2)]
        assert payloads == ["first", "second"], f"the payloads after {DELIVERY_TIMEOUT_SECONDS} s"
