"""`lock_timeout` must end the wait of an INSERT or UPDATE for another transaction's uncommitted unique key."""

from concurrent.futures import wait

import pytest

from harness.sessions import get_summary, open_sessions

MAX_WAIT_SECONDS = 5


def run_behind_uncommitted_key(cluster, sql: str, is_in_block: bool) -> str:
    with open_sessions(cluster, 0, 1) as (holder, waiter):
        holder.run_checked(
            "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE); INSERT INTO users VALUES (6, 'y')"
        )
        holder.run_checked("BEGIN")
        holder.run_checked("INSERT INTO users VALUES (1, 'a')")
        waiter.run_checked("SET lock_timeout = '200ms'")
        if is_in_block:
            waiter.run_checked("BEGIN")
        future = waiter.start(sql)
        wait([future], MAX_WAIT_SECONDS)
        holder.run_checked("ROLLBACK")
        return get_summary(future)


@pytest.mark.parametrize("is_in_block", [False, True])
@pytest.mark.parametrize(
    "sql", ["INSERT INTO users VALUES (1, 'b')", "INSERT INTO users VALUES (2, 'a')", "UPDATE users SET email = 'a'"]
)
def test_lock_timeout_ends_the_wait_for_a_unique_key(shared_cluster, sql, is_in_block):
    assert run_behind_uncommitted_key(shared_cluster, sql, is_in_block) == "55P03"


def test_lock_timeout_ends_the_wait_of_an_upsert_control(shared_cluster):
    sql = "INSERT INTO users VALUES (2, 'a') ON CONFLICT DO NOTHING"
    assert run_behind_uncommitted_key(shared_cluster, sql, False) == "55P03"
