"""An INSERT of an existing key must wait for a transaction that has updated that row, which may still delete it."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions


@pytest.mark.xfail(reason="known issue", strict=True)
def test_insert_waits_for_the_updater(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (inserter, updater):
        updater.run_checked("CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, 'new')")
        updater.run_checked("BEGIN; UPDATE jobs SET state = 'running'")
        future = inserter.start_blocked("INSERT INTO jobs VALUES (1, 'new')")
        updater.run_checked("DELETE FROM jobs; COMMIT")
        assert get_summary(future) == "INSERT 0 1"
