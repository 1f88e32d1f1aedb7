"""A statement that waits before its first read must not see what was committed during the wait."""

import pytest

from harness import Cluster, wait_until
from harness.price_change import PRICE, SCHEMA, run_during_price_change
from harness.sessions import get_summary, open_sessions

LOCK_SQL = """BEGIN; SELECT FROM charges WHERE id = 1 FOR UPDATE; DELETE FROM charges WHERE id = 2;
    SELECT pg_advisory_xact_lock(hashtext(current_schema))"""
WAITERS = [
    "UPDATE charges SET amount = get_stable_price() WHERE id = 1 RETURNING amount",
    "UPDATE charges SET amount = get_volatile_price() WHERE id = 1 RETURNING amount",
    "DELETE FROM charges WHERE id = 1 RETURNING get_stable_price()",
    "SELECT get_stable_price() FROM charges WHERE id = 1 FOR UPDATE",
    f"INSERT INTO charges VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = {PRICE} RETURNING amount",
    f"INSERT INTO charges VALUES (1, 1) ON CONFLICT (code) DO UPDATE SET amount = {PRICE} RETURNING amount",
    "INSERT INTO charges VALUES (2) RETURNING get_stable_price()",
    f"WITH new_rows AS (INSERT INTO charges VALUES (2) RETURNING id) SELECT {PRICE} FROM new_rows",
    "SELECT run_sql('UPDATE charges SET amount = 0 WHERE id = 1') + get_stable_price()",
    "SELECT run_sql('INSERT INTO charges VALUES (2)') + get_stable_price()",
    f"SELECT {PRICE} FROM pg_advisory_xact_lock(hashtext(current_schema))",
    "SELECT get_stable_price() FROM pg_advisory_xact_lock(hashtext(current_schema))",
]


@pytest.mark.parametrize("setup_sql", [f"SELECT {PRICE}", "BEGIN"], ids=["cached", "block"])
@pytest.mark.parametrize("statement", WAITERS)
def test_waiter_reads_the_old_price(shared_cluster: Cluster, statement: str, setup_sql: str) -> None:
    assert run_during_price_change(shared_cluster, LOCK_SQL, setup_sql, statement) == "10"


def test_volatile_function_after_the_wait_reads_the_new_price(shared_cluster: Cluster) -> None:
    statement = "SELECT get_volatile_price(), get_stable_price() FROM pg_advisory_xact_lock(hashtext(current_schema))"
    assert run_during_price_change(shared_cluster, LOCK_SQL, "BEGIN", statement) == "11,10"


def test_subquery_after_pg_sleep_reads_the_old_price(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 0) as (writer, reader):
        writer.run_checked(SCHEMA)

        def is_sleeping() -> bool:
            return writer.run(f"SELECT wait_event FROM pg_stat_activity WHERE pid = {reader.pid}") == "PgSleep"

        def try_commit_during_sleep() -> str | None:
            writer.run_checked("UPDATE prices SET amount = 10")
            future = reader.start(f"SELECT {PRICE} FROM pg_sleep(1)")
            wait_until(lambda: future.done() or is_sleeping(), "the start of pg_sleep")
            writer.run_checked("UPDATE prices SET amount = 11")
            was_sleeping, price = is_sleeping(), get_summary(future)
            return price if was_sleeping else None

        assert wait_until(try_commit_during_sleep, "a commit during pg_sleep") == "10"
