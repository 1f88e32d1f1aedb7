"""No query runs behind an Execute or a COMMIT that would have changed the role, and that an outage has failed."""

import pytest

from harness.wire import SYNC, build_bind, build_execute, build_parse, build_query
from sessions.failed_batches import (
    AS_A,
    AS_B,
    COMMIT,
    OUTAGE_SETTINGS,
    ROLLBACK,
    OutageCase,
    check_outage_errors,
    prepare_block,
)
from sessions.test_refused_batches import build_call

QUERY, SKIPPED_COMMIT = build_call("SELECT now()"), build_call("SELECT now()") + build_call("COMMIT")
SET_CALL, SAVEPOINT = build_call("SET ROLE tenant_b"), build_call("SAVEPOINT first")
ROLLBACK_TO, EXECUTE = build_query("ROLLBACK TO first"), build_execute("early")
HELD_CURSOR = build_call("DECLARE held CURSOR WITH HOLD FOR SELECT enter_b()")
LONG_NAME = "p" * 70


def build_portal(name: str, sql: str = "SELECT enter_tenant($1)") -> bytes:
    values = ["tenant_b"] if "$1" in sql else []
    return build_parse("enter", sql) + build_bind("enter", *values, portal=name)


RETRY = build_bind("enter", "tenant_b") + build_execute() + SYNC
# The messages in the block before the outage, those of the failed batch, the later batches, and the reply to READ.
CASES = {
    "failed Execute": (build_portal("early"), EXECUTE, [COMMIT], AS_A),
    "skipped Execute of SET": (build_portal("early", "SET ROLE tenant_b"), QUERY + EXECUTE, [COMMIT], AS_A),
    "failed Execute, unnamed": (build_portal(""), build_execute(), [COMMIT], AS_A),
    "failed Execute, retried": (build_portal("early"), EXECUTE, [COMMIT, RETRY], AS_B),
    "failed Execute, ROLLBACK": (build_portal("early"), EXECUTE, [ROLLBACK], AS_A),
    "failed Execute of a query": (build_portal("early", "SELECT $1::text"), EXECUTE, [COMMIT], AS_A),
    "truncated name": (build_portal(LONG_NAME), QUERY + build_execute(LONG_NAME), [COMMIT], AS_A),
    "failed ROLLBACK TO": (build_portal("early"), QUERY, [ROLLBACK_TO, EXECUTE + SYNC, COMMIT], AS_A),
    "held cursor, skipped COMMIT": (HELD_CURSOR, SKIPPED_COMMIT, [ROLLBACK], AS_A),
    "held cursor, COMMIT": (HELD_CURSOR, QUERY, [COMMIT], AS_A),
    "held cursor, ROLLBACK": (HELD_CURSOR, QUERY, [ROLLBACK], AS_A),
    "held cursor, savepoint": (HELD_CURSOR + SAVEPOINT, QUERY, [COMMIT], AS_A),
    "held cursor, ROLLBACK TO": (HELD_CURSOR + SAVEPOINT, QUERY, [ROLLBACK_TO, COMMIT], AS_B),
    "harmless held cursor": (build_call("DECLARE held CURSOR WITH HOLD FOR SELECT 1"), QUERY, [COMMIT], AS_A),
    "skipped COMMIT": (SET_CALL, SKIPPED_COMMIT, [ROLLBACK], AS_A),
    "skipped COMMIT in a savepoint": (SET_CALL + SAVEPOINT, SKIPPED_COMMIT, [ROLLBACK], AS_A),
}


@pytest.mark.parametrize("settings", OUTAGE_SETTINGS.values(), ids=OUTAGE_SETTINGS.keys())
def test_lost_role(start_cluster, settings) -> None:
    cases = {
        name: OutageCase(prepare_block(first_messages + SYNC), failed_messages + SYNC, *rest)
        for name, (first_messages, failed_messages, *rest) in CASES.items()
    }
    check_outage_errors(start_cluster, settings, cases)
