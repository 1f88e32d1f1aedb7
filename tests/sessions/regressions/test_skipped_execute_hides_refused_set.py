"""No query runs behind a SET ROLE that was bound or run before an outage which skips its Execute or undoes it."""

from functools import partial

import pytest

from harness.wire import FLUSH, SYNC, WireClient, build_bind, build_execute, build_parse, build_query
from sessions.failed_batches import AS_A, AS_B, COMMIT, OUTAGE_SETTINGS, ROLLBACK, OutageCase, check_outage_errors
from sessions.test_refused_batches import build_call, run_batch, summarize_reply


def build_portal(sql: str, *values: str) -> bytes:
    return build_parse("early", sql) + build_bind("early", *values, portal="early")


BEGIN_CALL, BIND_SET, EXECUTE = build_call("BEGIN"), build_portal("SET ROLE tenant_b"), build_execute("early")
BIND_CALL = build_portal("SELECT run_text($1)", "SET ROLE tenant_b")
REPEAT_CALL = build_bind("early", "SET ROLE tenant_b") + build_execute() + SYNC
SET_BEFORE_SAVEPOINT = BEGIN_CALL + build_call("SET ROLE tenant_b") + build_call("SAVEPOINT first")
SAVEPOINT, UNDO = build_call("SAVEPOINT first"), build_call("ROLLBACK TO first")
SET_IN_SAVEPOINT = BEGIN_CALL + SAVEPOINT + build_call("SET ROLE tenant_b")
DECLARE = BEGIN_CALL + build_call("DECLARE early CURSOR FOR SELECT enter_b()") + SAVEPOINT
ROLLBACK_TO = build_query("ROLLBACK TO first")
# The messages before the outage, those that PostgreSQL skips, the later batches, and the reply to READ.
CASES = {
    "bound SET": (BIND_SET, EXECUTE, [], AS_A),
    "skipped Bind": (b"", BIND_SET + EXECUTE, [], AS_A),
    "bound call": (BIND_CALL, EXECUTE, [], AS_A),
    "bound call, retried": (BIND_CALL, EXECUTE, [REPEAT_CALL], AS_B),
    "bound query": (build_portal("SELECT 1"), EXECUTE, [], AS_A),
    "EXECUTE of a query": (build_parse("early", "SELECT 1"), build_call("EXECUTE early"), [], AS_A),
    "EXECUTE of a call": (build_parse("early", "SELECT enter_b()"), build_call("EXECUTE early"), [], AS_A),
    "bound in a block, COMMIT": (BEGIN_CALL + BIND_SET, EXECUTE, [COMMIT], AS_A),
    "bound in a block, ROLLBACK": (BEGIN_CALL + BIND_SET, EXECUTE, [ROLLBACK], AS_A),
    "savepoint, COMMIT": (SET_BEFORE_SAVEPOINT, b"", [COMMIT], AS_A),
    "savepoint, ROLLBACK": (SET_BEFORE_SAVEPOINT, b"", [ROLLBACK], AS_A),
    "savepoint, ROLLBACK TO": (SET_BEFORE_SAVEPOINT, b"", [ROLLBACK_TO, COMMIT], AS_B),
    "SET in the failed savepoint": (SET_IN_SAVEPOINT, b"", [COMMIT], AS_A),
    "SET in the failed savepoint, ROLLBACK TO": (SET_IN_SAVEPOINT, b"", [ROLLBACK_TO, COMMIT], AS_A),
    "undone SET": (SET_IN_SAVEPOINT + UNDO, b"", [COMMIT], AS_A),
    "undone SET, RELEASE": (SET_IN_SAVEPOINT + UNDO + build_call("RELEASE first"), b"", [COMMIT], AS_A),
    "released SET": (SET_IN_SAVEPOINT + build_call("RELEASE first") + SAVEPOINT + UNDO, b"", [COMMIT], AS_A),
    "portal without Execute": (BEGIN_CALL + BIND_SET, b"", [COMMIT], AS_A),
    "Execute in the failed block": (BEGIN_CALL + BIND_SET, b"", [EXECUTE + SYNC, COMMIT], AS_A),
    "cursor, Execute": (DECLARE, EXECUTE, [ROLLBACK_TO, COMMIT], AS_A),
    "cursor, FETCH": (DECLARE, build_call("FETCH early"), [ROLLBACK_TO, COMMIT], AS_A),
    "cursor, later FETCH": (DECLARE, b"", [build_query("FETCH early"), ROLLBACK_TO, COMMIT], AS_A),
    "unused cursor": (DECLARE, b"", [ROLLBACK_TO, COMMIT], AS_A),
}


def prepare_session(first_messages: bytes, client: WireClient, timeout_ms: int) -> None:
    # PREPARE pins the session, so that it needs no other backend in the outage.
    run_batch(client, build_query("PREPARE one AS SELECT 1"))
    # The timeout comes last, so that a stall of the machine fails nothing before the outage.
    messages = first_messages + build_call(f"SET statement_timeout = {timeout_ms}")
    # Only a block keeps its portals beyond a Sync.
    if first_messages.startswith(BEGIN_CALL):
        assert run_batch(client, messages + SYNC)[-2:] == ["SET", "T"]
    else:
        assert summarize_reply(client.exchange_messages(messages + FLUSH, b"C")) == ["SET"]


@pytest.mark.parametrize("settings", OUTAGE_SETTINGS.values(), ids=OUTAGE_SETTINGS.keys())
def test_query_does_not_run_as_previous_tenant(start_cluster, settings) -> None:
    cases = {
        name: OutageCase(partial(prepare_session, first_messages), build_call("SELECT now()") + skipped + SYNC, *rest)
        for name, (first_messages, skipped, *rest) in CASES.items()
    }
    check_outage_errors(start_cluster, settings, cases)
