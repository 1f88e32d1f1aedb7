"""A function that waits for an inserted key must not hold the table lock of a later statement."""

import pytest

from harness import Cluster
from harness.price_change import SCHEMA
from harness.sessions import get_summary, open_sessions

FUNCTION_SQL = """CREATE FUNCTION insert_price() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO prices VALUES (2, 5); RETURN (SELECT count(*) FROM charges); END $$"""


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="other: A function that waits for an inserted key can already hold the table lock of its next statement. "
    "If the key's holder then requests a conflicting table lock, one of them gets 40P01, unlike in PostgreSQL.",
)
def test_holder_of_the_key_can_lock_the_table(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 0) as (holder, waiter):
        holder.run_checked(f"{SCHEMA}; {FUNCTION_SQL}")
        holder.run_checked("BEGIN; INSERT INTO prices VALUES (2, 6)")
        call = waiter.start_blocked("SELECT insert_price()")
        assert (holder.run("LOCK charges; COMMIT"), get_summary(call)) == ("COMMIT", "23505")
