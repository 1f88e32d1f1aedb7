"""ON CONFLICT DO NOTHING must not lock the row that it skips, also inside a WITH clause."""

from concurrent.futures import wait

import pytest

from harness.sessions import get_summary, open_sessions

INSERT = "INSERT INTO tags (name) VALUES ('{0}') ON CONFLICT DO NOTHING RETURNING id"
LOOKUP = "SELECT id FROM tags WHERE name = '{0}'"


def find_tags_in_opposite_order(cluster, template: str) -> list[str]:
    """Both tags exist and nothing changes them. Returns the results of the two transactions' second statements."""
    with open_sessions(cluster, 0, 1) as (first, second):
        first.run_checked("CREATE TABLE tags (id serial PRIMARY KEY, name text UNIQUE)")
        first.run_checked("INSERT INTO tags VALUES (-1, 'a'), (-2, 'b')")
        for session, name in (first, "a"), (second, "b"):
            session.run_checked("BEGIN")
            session.run_checked(template.format(name))
        futures = [first.start(template.format("b")), second.start(template.format("a"))]
        wait(futures, 10)
        return [get_summary(future) for future in futures]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_get_or_create_of_existing_rows_does_not_deadlock(shared_cluster):
    template = f"WITH inserted AS ({INSERT}) SELECT id FROM inserted UNION ALL {LOOKUP}"
    assert find_tags_in_opposite_order(shared_cluster, template) == ["-2", "-1"]


def test_do_nothing_outside_a_cte_control(shared_cluster):
    assert find_tags_in_opposite_order(shared_cluster, INSERT) == ["INSERT 0 0", "INSERT 0 0"]
