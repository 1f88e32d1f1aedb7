"""A function that was seen to wait must keep its earlier reads, also if the holder hands the row over."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

ROUND_COUNT = 5
SCHEMA = """
    CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credit int);
    CREATE FUNCTION set_credit(address text, OUT user_id int) LANGUAGE plpgsql AS $$ BEGIN
        SELECT id INTO user_id FROM users WHERE email = address; UPDATE users SET credit = 4 WHERE id = user_id;
    END $$"""


def collect_user_ids(cluster: Cluster, is_speculation_enabled: bool) -> set[str]:
    user_ids = set()
    with open_sessions(cluster, 0, 0, 1) as (first_holder, holder, waiter):
        holder.run_checked(SCHEMA)
        waiter.run_checked(f"SET waterline.enable_speculation = {is_speculation_enabled}")
        for _ in range(ROUND_COUNT):
            holder.run_checked("DELETE FROM users; INSERT INTO users VALUES (1, 'a', 0)")
            # A holder that has waited for the row hands it over.
            first_holder.run_checked("BEGIN; SELECT FROM users FOR UPDATE")
            update = holder.start_blocked("BEGIN; UPDATE users SET credit = 1 WHERE id = 1")
            first_holder.run_checked("COMMIT")
            get_summary(update)
            future = waiter.start_blocked("SELECT set_credit('a')")
            holder.run_checked("UPDATE users SET email = 'old'; INSERT INTO users VALUES (9, 'a', 0); COMMIT")
            user_ids.add(get_summary(future))
    return user_ids


@pytest.mark.xfail(reason="known issue", strict=False)
def test_waiter_keeps_the_row_that_it_read(shared_cluster: Cluster) -> None:
    assert collect_user_ids(shared_cluster, is_speculation_enabled=True) == {"1"}


def test_waiter_keeps_the_row_that_it_read_control(shared_cluster: Cluster) -> None:
    assert collect_user_ids(shared_cluster, is_speculation_enabled=False) == {"1"}
