"""If a compute node dies during the commit of its DDL, the others answer only once they have the outcome."""

import os
import signal
import time

import pytest

from harness import Cluster, wait_until
from harness.fail_points import stop_commit_at
from harness.sessions import open_sessions
from harness.slow_disk import LogDisks

DEFINITION = "CREATE OR REPLACE FUNCTION public.get_rate() RETURNS int RETURN {}"
# Another node's session holds this lock from its request to prepare the change.
PREPARED_QUERY = """SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
                    WHERE locktype = 'userlock' AND usename = 'pg_waterline_peer'"""


def test_answer_after_the_crash_is_final(cluster: Cluster):
    disks = LogDisks(cluster)
    cluster.query(DEFINITION.format(1))
    pid = cluster.get_node_status("compute-0")["pid"]
    with open_sessions(cluster, 1) as (reader,), cluster.connect_postgres(0) as migrator:
        migrator.execute(f"BEGIN; {DEFINITION.format(2)}")
        with disks.delay_syncs(1):
            migrator.pgconn.send_query(b"COMMIT")
            wait_until(lambda: reader.run(PREPARED_QUERY) == "1" or reader.run("SELECT public.get_rate()") == "2")
            time.sleep(0.1)
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: reader.run(PREPARED_QUERY) == "0")
            first_rate = reader.run("SELECT public.get_rate()")
        migrator.close()
        # This waits for the outcome of all earlier DDL.
        reader.run_checked("CREATE TABLE barrier ()")
        assert first_rate == reader.run("SELECT public.get_rate()")


@pytest.mark.parametrize(("point", "expected_rate"), [("before_storage_commit", "1"), ("after_storage_commit", "2")])
def test_answer_after_a_crash_at_a_fail_point_is_the_outcome(cluster: Cluster, point: str, expected_rate: str):
    cluster.query(DEFINITION.format(1))
    with open_sessions(cluster, 1) as (reader,), cluster.connect_postgres(0) as migrator:
        migrator.execute(f"BEGIN; {DEFINITION.format(2)}")
        with stop_commit_at(cluster, "compute-0", migrator, point) as pid:
            assert reader.run(PREPARED_QUERY) == "1"
            os.kill(pid, signal.SIGKILL)
        migrator.close()
        wait_until(lambda: reader.run(PREPARED_QUERY) == "0")
        assert reader.run("SELECT public.get_rate()") == expected_rate
        reader.run_checked("CREATE TABLE barrier ()")
        assert reader.run("SELECT public.get_rate()") == expected_rate
