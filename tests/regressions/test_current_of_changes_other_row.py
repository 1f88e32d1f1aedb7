"""WHERE CURRENT OF must change nothing if the cursor's row was deleted, even if a new row has its primary key."""

import pytest

from harness.sessions import open_sessions


def delete_current_row(cluster, new_id: int, is_same_session: bool) -> tuple[str, str]:
    """Returns the command tag of the DELETE, and the remaining rows."""
    with open_sessions(cluster, 0, 1) as (reader, other):
        writer = reader if is_same_session else other
        reader.run_checked("CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, 'done')")
        reader.run_checked("BEGIN")
        reader.run_checked("DECLARE finished CURSOR FOR SELECT * FROM jobs WHERE state = 'done'")
        assert reader.run("FETCH finished") == "1,done"
        writer.run_checked("DELETE FROM jobs WHERE id = 1")
        writer.run_checked(f"INSERT INTO jobs VALUES ({new_id}, 'new')")
        command_tag = reader.run("DELETE FROM jobs WHERE CURRENT OF finished")
        reader.run_checked("COMMIT")
        return command_tag, other.run("SELECT * FROM jobs")


@pytest.mark.parametrize("is_same_session", [False, True])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_current_of_skips_a_new_row_with_the_same_key(shared_cluster, is_same_session):
    assert delete_current_row(shared_cluster, 1, is_same_session) == ("DELETE 0", "1,new")


def test_current_of_skips_a_new_row_with_another_key_control(shared_cluster):
    assert delete_current_row(shared_cluster, 2, False) == ("DELETE 0", "2,new")
