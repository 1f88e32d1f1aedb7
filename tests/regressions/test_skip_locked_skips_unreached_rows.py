"""SKIP LOCKED must return the rows that a slow UPDATE has not reached."""

import pytest

from harness import Cluster, wait_until
from harness.sessions import open_sessions

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, cost int); INSERT INTO jobs SELECT generate_series(1, 10);
    CREATE FUNCTION compute_cost(id int) RETURNS int {volatility} LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_sleep(60) WHERE id = 3; RETURN id; END'"""


def count_unlocked_rows(cluster: Cluster, volatility: str) -> str:
    with open_sessions(cluster, 0, 0) as (updater, worker):
        updater.run_checked(SCHEMA.format(volatility=volatility))
        updater.start("UPDATE jobs SET cost = 0 RETURNING compute_cost(id)")
        event_sql = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {updater.pid}"
        wait_until(lambda: worker.run(event_sql) == "PgSleep", "the third row")
        return worker.run("SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED)")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_stable_function(shared_cluster: Cluster) -> None:
    assert count_unlocked_rows(shared_cluster, "STABLE") == "7"


def test_volatile_function_control(shared_cluster: Cluster) -> None:
    assert count_unlocked_rows(shared_cluster, "VOLATILE") == "7"
