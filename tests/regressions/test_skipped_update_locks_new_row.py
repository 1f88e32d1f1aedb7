"""An UPDATE whose row was deleted must not keep a lock on the new row that has the same primary key."""

import pytest

from harness.sessions import get_summary, open_sessions


def claim_replacement_job(cluster, new_id: int) -> str:
    with open_sessions(cluster, 0, 1) as (updater, other):
        updater.run_checked("CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, 'old')")
        other.run_checked(f"BEGIN; DELETE FROM jobs; INSERT INTO jobs VALUES ({new_id}, 'new')")
        updater.run_checked("BEGIN")
        future = updater.start_blocked("UPDATE jobs SET state = 'expired' WHERE state = 'old'")
        other.run_checked("COMMIT")
        assert get_summary(future) == "UPDATE 0"
        return other.run("SELECT state FROM jobs FOR UPDATE SKIP LOCKED")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_new_row_with_the_same_key_is_free(shared_cluster):
    assert claim_replacement_job(shared_cluster, 1) == "new"


def test_new_row_with_another_key_is_free_control(shared_cluster):
    assert claim_replacement_job(shared_cluster, 2) == "new"
