"""A deferred unique constraint must not make a statement wait for a value that is gone at the commit."""

from concurrent.futures import wait

import pytest

from harness.sessions import get_summary, open_sessions


def swap_positions(cluster, second_placeholders: tuple[int, int]) -> list[str]:
    """Two transactions park two rows each on temporary positions. Returns the results of their second UPDATEs."""
    with open_sessions(cluster, 0, 1) as (first, second):
        first.run_checked("CREATE TABLE slides (id int PRIMARY KEY, position int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
        first.run_checked("INSERT INTO slides VALUES (1, 1), (2, 2), (3, 3), (4, 4)")
        first.run_checked("BEGIN; UPDATE slides SET position = -1 WHERE id = 1")
        second.run_checked(f"BEGIN; UPDATE slides SET position = {second_placeholders[0]} WHERE id = 3")
        futures = [
            first.start("UPDATE slides SET position = -2 WHERE id = 2"),
            second.start(f"UPDATE slides SET position = {second_placeholders[1]} WHERE id = 4"),
        ]
        wait(futures, 10)
        return [get_summary(future) for future in futures]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_temporary_duplicates_do_not_deadlock(shared_cluster):
    assert swap_positions(shared_cluster, (-2, -1)) == ["UPDATE 1", "UPDATE 1"]


def test_distinct_temporary_values_control(shared_cluster):
    assert swap_positions(shared_cluster, (-4, -3)) == ["UPDATE 1", "UPDATE 1"]
