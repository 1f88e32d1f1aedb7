"""A snapshot from before a visible wait lacks the commits during that wait, and a later snapshot has them."""

import pytest

from harness import Cluster, wait_until
from harness.price_change import PRICE, SCHEMA, run_during_price_change
from harness.sessions import get_summary, open_sessions

SETUP_SQL = pytest.mark.parametrize("setup_sql", [f"SELECT {PRICE}", "BEGIN"], ids=["cached", "block"])
ADVISORY_LOCK = "SELECT pg_advisory_xact_lock(hashtext(current_schema))"
# The holder's statement and the waiter's.
WAITS = {
    "row": ("UPDATE charges SET amount = 1", "UPDATE charges SET amount = 2 WHERE id = 1"),
    "deleted_row": ("DELETE FROM charges", "UPDATE charges SET amount = 2 WHERE id = 1"),
    "primary_key": ("DELETE FROM charges", "INSERT INTO charges VALUES (1)"),
    "unique_key": ("DELETE FROM charges", "INSERT INTO charges VALUES (3, 1)"),
    "conflict": ("UPDATE charges SET amount = 1", "INSERT INTO charges VALUES (1) ON CONFLICT DO NOTHING"),
    "table": ("LOCK charges", "INSERT INTO charges VALUES (3)"),
    "explicit_table": ("SELECT FROM charges", "LOCK charges"),
    "advisory": (ADVISORY_LOCK, ADVISORY_LOCK),
}
FUNCTIONS = """
    CREATE FUNCTION list_prices(sql text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        RETURN run_sql(sql) + get_volatile_price() || ',' || get_stable_price(); END $$;
    CREATE FUNCTION run_until_canceled(sql text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE sql; RETURN NULL; EXCEPTION WHEN query_canceled THEN RETURN 0; END $$"""


@SETUP_SQL
@pytest.mark.parametrize("waiter_node", [0, 1], ids=["same_node", "other_node"])
@pytest.mark.parametrize("wait", WAITS)
def test_simple_expression_keeps_its_snapshot(
    shared_cluster: Cluster, wait: str, waiter_node: int, setup_sql: str
) -> None:
    holder_sql, waiter_sql = WAITS[wait]
    with open_sessions(shared_cluster, 0, waiter_node) as (holder, waiter):
        holder.run_checked(f"{SCHEMA}; {FUNCTIONS}")
        holder.run_checked(f"BEGIN; {holder_sql}")
        waiter.run_checked(setup_sql)
        future = waiter.start_blocked(f"SELECT list_prices('{waiter_sql}')")
        holder.run_checked("UPDATE prices SET amount = 11; COMMIT")
        assert get_summary(future) == "11,10"


@pytest.mark.parametrize("wait", ["row", "primary_key", "table", "advisory"])
def test_snapshot_outlives_a_canceled_wait(shared_cluster: Cluster, wait: str) -> None:
    holder_sql, waiter_sql = WAITS[wait]
    with open_sessions(shared_cluster, 0, 0, 1) as (holder, waiter, writer):
        holder.run_checked(f"{SCHEMA}; {FUNCTIONS}")
        holder.run_checked(f"BEGIN; {holder_sql}")
        waiter.run_checked("BEGIN")
        future = waiter.start_blocked(f"SELECT run_until_canceled('{waiter_sql}') + get_volatile_price(), {PRICE}")
        writer.run_checked("UPDATE prices SET amount = 11")
        waiter.connection.cancel_safe()
        assert get_summary(future) == "11,10"


@SETUP_SQL
def test_snapshot_between_two_deferred_checks(shared_cluster: Cluster, setup_sql: str) -> None:
    """One request waits for both keys. The second INSERT sees the first holder's commit, and not the second's."""
    with open_sessions(shared_cluster, 0, 0, 0) as (first_holder, second_holder, waiter):
        waiter.run_checked(
            f"""{SCHEMA}; CREATE FUNCTION insert_charges(OUT price int) LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO charges VALUES (1);
                INSERT INTO charges VALUES (2) RETURNING get_stable_price() INTO price; END $$"""
        )
        first_holder.run_checked("BEGIN; DELETE FROM charges WHERE id = 1")
        second_holder.run_checked("BEGIN; DELETE FROM charges WHERE id = 2")
        waiter.run_checked(setup_sql)
        future = waiter.start_blocked(f"SELECT insert_charges(), {PRICE}, get_volatile_price()")
        first_holder.run_checked("UPDATE prices SET amount = 11; COMMIT")
        blocker_query = f"SELECT pg_blocking_pids({waiter.pid}) = ARRAY[{second_holder.pid}]"
        wait_until(lambda: first_holder.run(blocker_query) == "t", "the wait for the second key")
        second_holder.run_checked("UPDATE prices SET amount = 12; COMMIT")
        assert get_summary(future) == "11,10,12"


def test_procedure_takes_new_snapshots_after_its_commit(shared_cluster: Cluster) -> None:
    procedure_sql = """CREATE PROCEDURE read_prices(INOUT old_price int, INOUT new_price int) LANGUAGE plpgsql AS $$
        BEGIN old_price = run_sql('DELETE FROM charges WHERE id = 1') + get_stable_price();
        COMMIT; new_price = get_stable_price(); END $$"""
    lock_sql = "BEGIN; UPDATE charges SET amount = 1"
    assert run_during_price_change(shared_cluster, lock_sql, procedure_sql, "CALL read_prices(0, 0)") == "10,11"


@pytest.mark.parametrize(
    ("holder_sql", "expected"),
    [("SELECT FROM charges FOR UPDATE", "10,11"), ("UPDATE charges SET amount = 1", "11,11")],
)
def test_new_value_is_computed_again_only_for_a_changed_row(
    shared_cluster: Cluster, holder_sql: str, expected: str
) -> None:
    function_sql = """CREATE FUNCTION call_volatile() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
        RETURN get_volatile_price(); END $$"""
    statement = "UPDATE charges SET amount = call_volatile() WHERE id = 1 RETURNING amount, get_volatile_price()"
    assert run_during_price_change(shared_cluster, f"BEGIN; {holder_sql}", function_sql, statement) == expected
