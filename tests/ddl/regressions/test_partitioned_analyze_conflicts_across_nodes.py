"""ANALYZE of a partitioned table waits for that of another node, as on one server."""

from harness import Cluster
from harness.sessions import get_summary, open_sessions


def test_analyze_waits_for_other_node(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked(
            """CREATE TABLE events (id int) PARTITION BY LIST (id); CREATE TABLE all_events PARTITION OF events DEFAULT;
               INSERT INTO events VALUES (1)"""
        )
        first.run_checked("BEGIN; ANALYZE ONLY events")
        analysis = second.start_blocked("ANALYZE ONLY events")
        assert (first.run("COMMIT"), get_summary(analysis)) == ("COMMIT", "ANALYZE")
