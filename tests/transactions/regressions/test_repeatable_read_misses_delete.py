"""REPEATABLE READ must fail an UPDATE of a row deleted after its snapshot, also if an own row has taken its key."""

from harness.sessions import open_sessions


def renumber_after_delete(cluster, offset: int) -> str:
    with open_sessions(cluster, 0, 1) as (updater, deleter):
        updater.run_checked(
            "CREATE TABLE steps (id int PRIMARY KEY, name text); INSERT INTO steps VALUES (1, 'a'), (2, 'b')"
        )
        updater.run_checked("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert updater.run("SELECT count(*) FROM steps") == "2"
        deleter.run_checked("DELETE FROM steps WHERE id = 2")
        return updater.run(f"UPDATE steps SET id = id + {offset}")


def test_update_of_a_deleted_row_fails(shared_cluster):
    assert renumber_after_delete(shared_cluster, 1) == "40001"


def test_update_to_unused_keys_control(shared_cluster):
    assert renumber_after_delete(shared_cluster, 10) == "40001"
