"""A SET ROLE that was bound or run before an outage counts as refused if the outage skips its Execute or undoes it."""

from contextlib import ExitStack

import pytest

from harness.wire import FLUSH, SYNC, WireClient, build_bind, build_execute, build_parse, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import (
    AS_A,
    AS_B,
    READ,
    SCHEMA,
    SESSION_END,
    run_until_served,
    suspend_catalog_lease,
)
from sessions.regressions.test_refusal_in_block_sends_internal_errors import CLUSTER_SETTINGS
from sessions.test_refused_batches import build_call, run_batch, summarize_reply


def build_portal(sql: str, *values: str) -> bytes:
    return build_parse("early", sql) + build_bind("early", *values, portal="early")


BEGIN, BIND_SET, EXECUTE = build_call("BEGIN"), build_portal("SET ROLE tenant_b"), build_execute("early")
BIND_CALL = build_portal("SELECT run_text($1)", "SET ROLE tenant_b")
REPEAT_CALL = build_bind("early", "SET ROLE tenant_b") + build_execute() + SYNC
SET_BEFORE_SAVEPOINT = BEGIN + build_call("SET ROLE tenant_b") + build_call("SAVEPOINT first")
SAVEPOINT, UNDO = build_call("SAVEPOINT first"), build_call("ROLLBACK TO first")
SET_IN_SAVEPOINT = BEGIN + SAVEPOINT + build_call("SET ROLE tenant_b")
DECLARE = BEGIN + build_call("DECLARE early CURSOR FOR SELECT enter_b()") + SAVEPOINT
# This comes last, so that a stall of the machine fails nothing before the outage.
SET_TIMEOUT = build_call("SET statement_timeout = 500")
COMMIT, ROLLBACK, ROLLBACK_TO = (build_query(sql) for sql in ("COMMIT", "ROLLBACK", "ROLLBACK TO first"))
# The messages before the outage, those that PostgreSQL skips, the later batches, and the reply to READ.
CASES = {
    "bound SET": (BIND_SET, EXECUTE, [], SESSION_END),
    "skipped Bind": (b"", BIND_SET + EXECUTE, [], SESSION_END),
    "bound call": (BIND_CALL, EXECUTE, [], SESSION_END),
    "bound call, retried": (BIND_CALL, EXECUTE, [REPEAT_CALL], AS_B),
    "bound query": (build_portal("SELECT 1"), EXECUTE, [], AS_A),
    "EXECUTE of a query": (build_parse("early", "SELECT 1"), build_call("EXECUTE early"), [], AS_A),
    "EXECUTE of a call": (build_parse("early", "SELECT enter_b()"), build_call("EXECUTE early"), [], SESSION_END),
    "bound in a block, COMMIT": (BEGIN + BIND_SET, EXECUTE, [COMMIT], SESSION_END),
    "bound in a block, ROLLBACK": (BEGIN + BIND_SET, EXECUTE, [ROLLBACK], AS_A),
    "savepoint, COMMIT": (SET_BEFORE_SAVEPOINT, b"", [COMMIT], SESSION_END),
    "savepoint, ROLLBACK": (SET_BEFORE_SAVEPOINT, b"", [ROLLBACK], AS_A),
    "savepoint, ROLLBACK TO": (SET_BEFORE_SAVEPOINT, b"", [ROLLBACK_TO, COMMIT], AS_B),
    "SET in the failed savepoint": (SET_IN_SAVEPOINT, b"", [COMMIT], SESSION_END),
    "SET in the failed savepoint, ROLLBACK TO": (SET_IN_SAVEPOINT, b"", [ROLLBACK_TO, COMMIT], AS_A),
    "undone SET": (SET_IN_SAVEPOINT + UNDO, b"", [COMMIT], AS_A),
    "undone SET, RELEASE": (SET_IN_SAVEPOINT + UNDO + build_call("RELEASE first"), b"", [COMMIT], AS_A),
    "released SET": (SET_IN_SAVEPOINT + build_call("RELEASE first") + SAVEPOINT + UNDO, b"", [COMMIT], SESSION_END),
    "portal without Execute": (BEGIN + BIND_SET, b"", [COMMIT], AS_A),
    "Execute in the failed block": (BEGIN + BIND_SET, b"", [EXECUTE + SYNC, COMMIT], SESSION_END),
    "cursor, Execute": (DECLARE, EXECUTE, [ROLLBACK_TO, COMMIT], SESSION_END),
    "cursor, FETCH": (DECLARE, build_call("FETCH early"), [ROLLBACK_TO, COMMIT], SESSION_END),
    "cursor, later FETCH": (DECLARE, b"", [build_query("FETCH early"), ROLLBACK_TO, COMMIT], SESSION_END),
    "unused cursor": (DECLARE, b"", [ROLLBACK_TO, COMMIT], AS_A),
}


@pytest.mark.parametrize("settings", CLUSTER_SETTINGS.values(), ids=CLUSTER_SETTINGS.keys())
def test_query_does_not_run_as_previous_tenant(start_cluster, settings) -> None:
    """All cases share one outage."""
    cluster = start_cluster(settings, computes=1)
    cluster.query(SCHEMA)
    with ExitStack() as stack:
        clients = {name: stack.enter_context(WireClient(cluster.get_postgres_url())) for name in CASES}
        for name, (first_messages, *_) in CASES.items():
            client = clients[name]
            client.log_in()
            # PREPARE pins the session, so that it needs no other backend in the outage.
            run_batch(client, build_query("PREPARE one AS SELECT 1; SET ROLE tenant_a"))
            # Only a block keeps its portals beyond a Sync.
            if first_messages.startswith(BEGIN):
                assert run_batch(client, first_messages + SET_TIMEOUT + SYNC)[-2:] == ["SET", "T"]
            else:
                assert summarize_reply(client.exchange_messages(first_messages + SET_TIMEOUT + FLUSH, b"C")) == ["SET"]
        with suspend_catalog_lease(cluster):
            for name, (_, skipped_messages, *_) in CASES.items():
                clients[name].socket.sendall(build_call("SELECT now()") + skipped_messages + SYNC)
            for name, client in clients.items():
                assert summarize_reply(client.read_until())[0] == "57014", name
        replies = {}
        for name, (*_, later_batches, _) in CASES.items():
            for batch in [*later_batches, READ]:
                replies[name] = run_until_served(clients[name], batch)
        assert replies == {name: expected_reply for name, (*_, expected_reply) in CASES.items()}
