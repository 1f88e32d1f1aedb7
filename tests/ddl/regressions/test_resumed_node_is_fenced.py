"""A compute node whose session the log has fenced runs no statement until it has a new session."""

import pytest

from harness import Cluster, wait_until
from harness.sessions import get_summary, open_sessions
from harness.slow_disk import LogDisks

# The gateway would repeat a single statement after its failure.
TRANSACTION = "BEGIN; INSERT INTO public.orders VALUES (1); COMMIT"


def count_fences(cluster: Cluster) -> int:
    logs = map(cluster.read_log, cluster.get_node_names("log"))
    return sum("fencing a silent session" in line and "compute-1" in line for log in logs for line in log.splitlines())


@pytest.mark.parametrize("change", ["SELECT", "CREATE TABLE refunds (id int)"], ids=["no ddl", "ddl"])
def test_resumed_node_waits_for_its_new_session(cluster: Cluster, change: str):
    """A read position needs no sync, so the node has one long before the record that opens its session commits."""
    disks = LogDisks(cluster)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    with open_sessions(cluster, 1) as (session,):
        fence_count = count_fences(cluster)
        cluster.pause_node("compute-1")
        wait_until(lambda: count_fences(cluster) > fence_count, "the fence of compute-1")
        cluster.query(change)
        insert = session.start(TRANSACTION)
        with disks.delay_syncs(1):
            cluster.resume_node("compute-1")
            assert get_summary(insert) == "BEGIN"


def test_node_that_resumes_before_its_fence_commits(cluster: Cluster):
    disks = LogDisks(cluster)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    with open_sessions(cluster, 1) as (session,):
        fence_count = count_fences(cluster)
        cluster.pause_node("compute-1")
        insert = session.start(TRANSACTION)
        with disks.delay_syncs(1):
            wait_until(lambda: count_fences(cluster) > fence_count, "the fence of compute-1")
            cluster.resume_node("compute-1")
        assert get_summary(insert) == "BEGIN"
