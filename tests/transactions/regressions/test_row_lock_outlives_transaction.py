"""A transaction that has ended holds no row lock, also if it waited for a unique value and then skipped a row."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

# The rows of a case must have different lock owners, which depends on their keys.
ROW_IDS = range(2, 18)


def list_locked_row_ids(cluster: Cluster, ending: str, position_increment: int) -> list[int]:
    locked_row_ids = []
    for row_id in ROW_IDS:
        with open_sessions(cluster, 0, 1) as (updater, replacer):
            updater.run_checked("CREATE TABLE items (id int PRIMARY KEY, position int UNIQUE)")
            updater.run_checked(f"INSERT INTO items VALUES (1, {row_id - 1}), ({row_id + 100}, {row_id})")
            replacer.run_checked(f"BEGIN; DELETE FROM items WHERE id = {row_id + 100}")
            replacer.run_checked(f"INSERT INTO items VALUES ({row_id + 100}, 999)")
            updater.run_checked("BEGIN")
            update = updater.start_blocked(f"UPDATE items SET position = position + {position_increment}")
            replacer.run_checked("COMMIT")
            assert get_summary(update) == "UPDATE 1"
            updater.run_checked(ending)
            replacer.run_checked("SET lock_timeout = '3s'")
            if replacer.run(f"DELETE FROM items WHERE id = {row_id + 100}") != "DELETE 1":
                locked_row_ids.append(row_id + 100)
    return locked_row_ids


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_no_lock_remains_after_wait_for_unique_value(shared_cluster: Cluster, ending: str) -> None:
    assert list_locked_row_ids(shared_cluster, ending, position_increment=1) == []


def test_no_lock_remains_after_wait_for_row_control(shared_cluster: Cluster) -> None:
    assert list_locked_row_ids(shared_cluster, "ROLLBACK", position_increment=500) == []
