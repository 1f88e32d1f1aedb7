"""An UPDATE must start from the newest committed row, also after SKIP LOCKED skipped it under its former key."""

import pytest

from harness.sessions import open_sessions


def update_after_skip(cluster, first_sql: str) -> str:
    with open_sessions(cluster, 0, 1) as (worker, other):
        worker.run_checked("CREATE TABLE jobs (id int PRIMARY KEY, amount int, attempt_count int)")
        worker.run_checked("INSERT INTO jobs VALUES (1, 10, 0)")
        worker.run_checked(f"BEGIN; {first_sql}")
        worker.run_checked("DECLARE free_jobs CURSOR FOR SELECT * FROM jobs FOR UPDATE SKIP LOCKED")
        other.run_checked("UPDATE jobs SET id = 2, amount = 500 WHERE id = 1")
        other.run_checked("BEGIN; SELECT FROM jobs WHERE id = 2 FOR UPDATE")
        assert worker.run("FETCH ALL FROM free_jobs") == "FETCH 0"
        other.run_checked("COMMIT")
        worker.run_checked("UPDATE jobs SET attempt_count = 1 WHERE id = 2")
        worker.run_checked("COMMIT")
        return other.run("SELECT * FROM jobs")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_committed_update_survives(start_cluster):
    assert update_after_skip(start_cluster(), "SELECT ctid FROM jobs") == "2,500,1"


def test_committed_update_survives_without_ctid_control(start_cluster):
    assert update_after_skip(start_cluster(), "SELECT id FROM jobs") == "2,500,1"
