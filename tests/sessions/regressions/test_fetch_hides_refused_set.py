"""No query runs behind a read of a cursor whose row would have changed the role, and that an outage has failed."""

import pytest

from harness.wire import SYNC, build_bind, build_execute, build_parse, build_query
from sessions.failed_batches import (
    AS_A,
    AS_B,
    COMMIT,
    OUTAGE_SETTINGS,
    ROLLBACK,
    OutageCase,
    build_queries,
    check_outage_errors,
    prepare_block,
)
from sessions.test_refused_batches import build_call

FUNCTIONS = """
CREATE FUNCTION skip_rows(source refcursor) RETURNS void LANGUAGE plpgsql AS $$ BEGIN MOVE FORWARD 2 IN source; END $$;
CREATE FUNCTION read_row(source refcursor) RETURNS text LANGUAGE plpgsql AS $$
    DECLARE result text; BEGIN FETCH source INTO result; RETURN result; END $$;
CREATE FUNCTION read_entry() RETURNS text RETURN read_row('entries');
CREATE FUNCTION open_entries() RETURNS void LANGUAGE plpgsql AS $$
    DECLARE entries refcursor = 'entries'; BEGIN OPEN entries FOR SELECT enter_tenant('tenant_b'); END $$"""
QUERY = "SELECT CASE number WHEN 2 THEN enter_tenant('tenant_b') END FROM generate_series(1, 2) AS number"
HARMLESS_QUERY = "SELECT generate_series(1, 3)::text"
FETCH, ROLLBACK_TO = build_query("FETCH entries"), build_query("ROLLBACK TO first")
READ_ENTRY, SKIP_ROWS = build_query("SELECT read_entry()"), build_query("SELECT skip_rows('entries')")
SKIPPED_EXECUTE = build_call("SELECT now()") + build_execute("entries", 1) + SYNC
UNSTARTED = [build_query(f"DECLARE entries CURSOR FOR {QUERY}")]
STARTED = [*UNSTARTED, FETCH]
HARMLESS = [build_query(f"SELECT enter_tenant('tenant_a'); DECLARE entries CURSOR FOR {HARMLESS_QUERY}")]
UNDO = [ROLLBACK_TO, COMMIT]


def build_suspended_portal(sql: str) -> list[bytes]:
    return [build_parse("", sql) + build_bind("", portal="entries") + build_execute("entries", 1) + SYNC]


# The batches before the savepoint, the failed batch, the later batches, and the reply to READ.
CASES = {
    "second row": (STARTED, FETCH, [COMMIT], AS_A),
    "second row, ROLLBACK TO": (STARTED, FETCH, UNDO, AS_A),
    "second row, ROLLBACK": (STARTED, FETCH, [ROLLBACK], AS_A),
    "second row, retried": (STARTED, FETCH, [ROLLBACK_TO, FETCH, COMMIT], AS_B),
    "MOVE": (STARTED, build_query("MOVE entries"), UNDO, AS_A),
    "function": (STARTED, READ_ENTRY, UNDO, AS_A),
    "function, retried": (STARTED, READ_ENTRY, [ROLLBACK_TO, READ_ENTRY, COMMIT], AS_B),
    "function, unstarted cursor": (UNSTARTED, SKIP_ROWS, UNDO, AS_A),
    "cursor of a function": ([build_query("SELECT open_entries()")], READ_ENTRY, UNDO, AS_A),
    "Execute of a cursor": (STARTED, SKIPPED_EXECUTE, UNDO, AS_A),
    "Execute of a portal": (build_suspended_portal(QUERY), SKIPPED_EXECUTE, UNDO, AS_A),
    "FETCH FIRST": (STARTED, build_query("SELECT now() FETCH FIRST ROW ONLY"), UNDO, AS_A),
    "harmless cursor": ([*HARMLESS, FETCH], FETCH, UNDO, AS_A),
    "harmless cursor, function": (HARMLESS, READ_ENTRY, UNDO, AS_A),
    "harmless portal": (build_suspended_portal(HARMLESS_QUERY), SKIPPED_EXECUTE, UNDO, AS_A),
    "closed cursor": ([*STARTED, build_query("CLOSE entries"), *HARMLESS], FETCH, UNDO, AS_A),
}


@pytest.mark.parametrize("settings", OUTAGE_SETTINGS.values(), ids=OUTAGE_SETTINGS.keys())
def test_failed_fetch(start_cluster, settings) -> None:
    cases = {}
    for name, (first_batches, failed_batch, later_batches, expected_reply) in CASES.items():
        # Without a savepoint, the failure also aborts the block's portals.
        savepoints = build_queries("SAVEPOINT first") if ROLLBACK_TO in later_batches else []
        cases[name] = OutageCase(
            prepare_block(*first_batches, *savepoints), failed_batch, later_batches, expected_reply
        )
    check_outage_errors(start_cluster, settings, cases, FUNCTIONS)
