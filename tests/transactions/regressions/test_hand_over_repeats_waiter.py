"""A function that was seen to wait must keep its earlier reads, also if the holder hands the row over."""

import pytest

from harness import Cluster, wait_until
from harness.sessions import get_summary, open_sessions

ROUND_COUNT = 5
MAX_REQUESTS_PER_ROW = 8
SCHEMA = """
    CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credit int);
    CREATE FUNCTION set_credit(address text, OUT user_id int) LANGUAGE plpgsql AS $$ BEGIN
        SELECT id INTO user_id FROM users WHERE email = address; UPDATE users SET credit = 4 WHERE id = user_id;
    END $$;
    CREATE TABLE totals (id int PRIMARY KEY, credit int); INSERT INTO totals VALUES (1, 0);
    CREATE FUNCTION set_credit_and_total(address text, OUT user_id int) LANGUAGE plpgsql AS $$ BEGIN
        user_id := set_credit(address); UPDATE totals SET credit = credit + 4 WHERE id = 1;
    END $$"""


def collect_user_ids(cluster: Cluster, is_speculation_enabled: bool, function: str = "set_credit") -> set[str]:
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
            future = waiter.start_blocked(f"SELECT {function}('a')")
            holder.run_checked("UPDATE users SET email = 'old'; INSERT INTO users VALUES (9, 'a', 0); COMMIT")
            user_ids.add(get_summary(future))
    return user_ids


def test_waiter_keeps_the_row_that_it_read(shared_cluster: Cluster) -> None:
    assert collect_user_ids(shared_cluster, is_speculation_enabled=True) == {"1"}


def test_waiter_keeps_the_row_that_it_read_control(shared_cluster: Cluster) -> None:
    assert collect_user_ids(shared_cluster, is_speculation_enabled=False) == {"1"}


def test_second_update_does_not_repeat_the_waiter(shared_cluster: Cluster) -> None:
    assert collect_user_ids(shared_cluster, is_speculation_enabled=True, function="set_credit_and_total") == {"1"}


@pytest.mark.parametrize("expression", ["credit + 1", "abs(credit) + 1"], ids=["increment", "update"])
def test_waiter_in_pg_blocking_pids_skips_the_new_row(shared_cluster: Cluster, expression: str) -> None:
    with open_sessions(shared_cluster, 0, 0) as (holder, waiter):
        holder.run_checked(SCHEMA)
        for _ in range(ROUND_COUNT):
            waiter.run_checked("UPDATE totals SET credit = 0 WHERE id = 1")
            holder.run_checked("BEGIN; SELECT FROM totals FOR UPDATE")
            future = waiter.start(f"UPDATE totals SET credit = {expression} WHERE id = 1")
            holder.run_checked(
                f"""DO $$ BEGIN WHILE pg_blocking_pids({waiter.pid}) = '{{}}' LOOP END LOOP; END $$;
                    DELETE FROM totals; INSERT INTO totals VALUES (1, 0); COMMIT"""
            )
            assert get_summary(future) == "UPDATE 0"


def test_long_wait_keeps_other_waiters_in_the_gateway(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 1, *[0] * 3 * MAX_REQUESTS_PER_ROW) as (holder, *waiters):
        holder.run_checked(SCHEMA)
        holder.run_checked("BEGIN; SELECT FROM totals FOR UPDATE")
        futures = [waiter.start("UPDATE totals SET credit = abs(credit) + 1 WHERE id = 1") for waiter in waiters]

        def count_blocked_waiters() -> int:
            """Omits the waiters in the gateway, whose event is `tuple`."""
            return len(shared_cluster.query("SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid'"))

        wait_until(lambda: count_blocked_waiters() >= MAX_REQUESTS_PER_ROW, "the lock waits")
        holder.run_checked("SELECT pg_sleep(0.5)")
        assert count_blocked_waiters() == MAX_REQUESTS_PER_ROW
        holder.run_checked("COMMIT")
        assert {get_summary(future) for future in futures} == {"UPDATE 1"}
        assert holder.run("SELECT credit FROM totals") == str(len(waiters))
