"""A listing of lock waits showed a transaction's next wait before that wait had its position."""

from concurrent.futures import as_completed

from harness.price_change import SCHEMA
from harness.sessions import get_summary, open_sessions

FUNCTION = """CREATE FUNCTION insert_charges(OUT price int) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO charges VALUES (1); INSERT INTO charges VALUES (2) RETURNING get_stable_price() INTO price; END $$"""
OBSERVER_COUNT = 6


def test_snapshot_lacks_a_commit_after_its_wait_was_listed(start_cluster) -> None:
    cluster = start_cluster({"settings.injected_delay_ms": 10}, computes=1)
    with open_sessions(cluster, *[0] * (3 + OBSERVER_COUNT)) as (first_holder, second_holder, waiter, *observers):
        waiter.run_checked(f"{SCHEMA}; {FUNCTION}")
        poll_sql = (
            f"DO $$ BEGIN WHILE pg_blocking_pids({waiter.pid}) <> ARRAY[{second_holder.pid}] LOOP END LOOP; END $$"
        )
        for _ in range(4):
            first_holder.run_checked("BEGIN; DELETE FROM charges WHERE id = 1")
            waiter.run_checked("UPDATE prices SET amount = 11")
            second_holder.run_checked("BEGIN; DELETE FROM charges WHERE id = 2; UPDATE prices SET amount = 12")
            result = waiter.start_blocked("SELECT insert_charges()")
            polls = [observer.start(poll_sql) for observer in observers]
            first_holder.run_checked("COMMIT")
            assert get_summary(next(as_completed(polls))) == "DO"
            second_holder.run_checked("COMMIT")
            assert get_summary(result) == "11"
            for observer, poll in zip(observers, polls, strict=True):
                if not poll.done():
                    observer.connection.cancel_safe()
                get_summary(poll)
