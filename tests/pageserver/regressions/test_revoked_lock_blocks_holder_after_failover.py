"""The holder of a row must be able to update it after a failover, also if it took the row from a bulk statement."""

import pytest

from harness.sessions import STATEMENT_TIMEOUT_SECONDS, open_sessions

# `pause_at_row` waits at the third row until the creating session releases its advisory lock.
SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, cost int);
    INSERT INTO jobs SELECT id, 0 FROM generate_series(1, 10) AS id;
    CREATE FUNCTION pause_at_row(id int) RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_xact_lock(2048) WHERE id = 3; RETURN id; END';
    SELECT pg_advisory_lock(2048)"""


@pytest.mark.timeout(300, func_only=True)
def test_holder_updates_its_row(start_cluster) -> None:
    cluster = start_cluster(page_servers=2)
    with open_sessions(cluster, 0, 1) as (updater, worker):
        worker.run_checked(SCHEMA)
        bulk_update = updater.start_blocked("UPDATE jobs SET cost = cost + 1 RETURNING pause_at_row(id)")
        worker.run_checked("BEGIN; SELECT FROM jobs WHERE id = 6 FOR SHARE NOWAIT")
        for name in cluster.get_node_names("pageserver"):
            cluster.kill_node(name)
            cluster.restart_node(name)
        worker_sqlstate = (
            worker.start("UPDATE jobs SET cost = cost + 100 WHERE id = 6").result(STATEMENT_TIMEOUT_SECONDS).sqlstate
        )
        worker.run("COMMIT")
        worker.run("SELECT pg_advisory_unlock(2048)")
        assert [worker_sqlstate, bulk_update.result(STATEMENT_TIMEOUT_SECONDS).sqlstate] == [None, None]
