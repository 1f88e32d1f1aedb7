"""A `nextval` that follows a wait on a unique key must exceed the values of the key's previous holder."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions


# Not strict: the range expires after 25 ms, so a descheduled backend requests a new value after the wait.
@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="wrong answer: In a multi-row INSERT, or after 16 statements of a function have called `nextval`, a CACHE 1 "
    "value that follows a wait on a unique key can be less than one that the key's holder took during the wait.",
)
@pytest.mark.parametrize(
    "waiter_sql",
    ["SELECT insert_streams()", "INSERT INTO streams (id) VALUES (1), (2)"],
    ids=["function", "values_list"],
)
def test_value_after_unique_wait_exceeds_holder_value(shared_cluster: Cluster, waiter_sql: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, holder):
        waiter.run_checked(
            """CREATE SEQUENCE event_ids;
            CREATE TABLE streams (id int PRIMARY KEY, event_id bigint DEFAULT nextval('event_ids'));
            CREATE FUNCTION insert_streams() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                FOR call_number IN 1..20 LOOP PERFORM nextval('event_ids'); END LOOP;
                INSERT INTO streams (id) VALUES (1);
                INSERT INTO streams (id) VALUES (2);
            END $$"""
        )
        holder.run_checked("BEGIN; INSERT INTO streams VALUES (1, 0)")
        future = waiter.start_blocked(waiter_sql)
        holder_value = int(holder.run("SELECT nextval('event_ids')"))
        holder.run_checked("ROLLBACK")
        get_summary(future)
        assert int(waiter.run("SELECT event_id FROM streams WHERE id = 2")) > holder_value
