"""A session does not continue after an outage has lost the Execute or COMMIT that would change its role."""

from contextlib import ExitStack

import pytest

from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import (
    AS_A,
    AS_B,
    COMMIT,
    READ,
    ROLLBACK,
    SCHEMA,
    SESSION_END,
    run_until_served,
    suspend_catalog_lease,
)
from sessions.regressions.test_refusal_in_block_sends_internal_errors import CLUSTER_SETTINGS
from sessions.test_refused_batches import build_call, run_batch, summarize_reply

QUERY, SKIPPED_COMMIT = build_call("SELECT now()"), build_call("SELECT now()") + build_call("COMMIT")
SET_ROLE, SAVEPOINT = build_call("SET ROLE tenant_b"), build_call("SAVEPOINT first")
ROLLBACK_TO, EXECUTE = build_query("ROLLBACK TO first"), build_execute("early")
HELD_CURSOR = build_call("DECLARE held CURSOR WITH HOLD FOR SELECT enter_b()")
LONG_NAME = "p" * 70


def build_portal(name: str, sql: str = "SELECT enter_tenant($1)") -> bytes:
    values = ["tenant_b"] if "$1" in sql else []
    return build_parse("enter", sql) + build_bind("enter", *values, portal=name)


RETRY = build_bind("enter", "tenant_b") + build_execute() + SYNC
# The messages in the block before the outage, those of the failed batch, the later batches, and the reply to READ.
CASES = {
    "failed Execute": (build_portal("early"), EXECUTE, [COMMIT], SESSION_END),
    "failed Execute of SET": (build_portal("early", "SET ROLE tenant_b"), EXECUTE, [COMMIT], SESSION_END),
    "failed Execute, unnamed": (build_portal(""), build_execute(), [COMMIT], SESSION_END),
    "failed Execute, retried": (build_portal("early"), EXECUTE, [COMMIT, RETRY], AS_B),
    "failed Execute, ROLLBACK": (build_portal("early"), EXECUTE, [ROLLBACK], AS_A),
    "failed Execute of a query": (build_portal("early", "SELECT $1::text"), EXECUTE, [COMMIT], AS_A),
    "truncated name": (build_portal(LONG_NAME), QUERY + build_execute(LONG_NAME), [COMMIT], SESSION_END),
    "failed ROLLBACK TO": (build_portal("early"), QUERY, [ROLLBACK_TO, EXECUTE + SYNC, COMMIT], SESSION_END),
    "held cursor, skipped COMMIT": (HELD_CURSOR, SKIPPED_COMMIT, [ROLLBACK], SESSION_END),
    "held cursor, COMMIT": (HELD_CURSOR, QUERY, [COMMIT], SESSION_END),
    "held cursor, ROLLBACK": (HELD_CURSOR, QUERY, [ROLLBACK], AS_A),
    "held cursor, savepoint": (HELD_CURSOR + SAVEPOINT, QUERY, [COMMIT], SESSION_END),
    "held cursor, ROLLBACK TO": (HELD_CURSOR + SAVEPOINT, QUERY, [ROLLBACK_TO, COMMIT], AS_B),
    "harmless held cursor": (build_call("DECLARE held CURSOR WITH HOLD FOR SELECT 1"), QUERY, [COMMIT], AS_A),
    "skipped COMMIT": (SET_ROLE, SKIPPED_COMMIT, [ROLLBACK], SESSION_END),
    "skipped COMMIT in a savepoint": (SET_ROLE + SAVEPOINT, SKIPPED_COMMIT, [ROLLBACK], SESSION_END),
}


@pytest.mark.parametrize("settings", CLUSTER_SETTINGS.values(), ids=CLUSTER_SETTINGS.keys())
def test_lost_role_ends_session(start_cluster, settings) -> None:
    """All cases share one outage."""
    cluster = start_cluster(settings, computes=1)
    cluster.query(SCHEMA)
    with ExitStack() as stack:
        clients = {name: stack.enter_context(WireClient(cluster.get_postgres_url())) for name in CASES}
        for name, (first_messages, *_) in CASES.items():
            clients[name].log_in()
            run_batch(clients[name], build_query("SET ROLE tenant_a"))
            # A named portal keeps the unnamed one open.
            set_timeout = build_parse("timeout", "SET LOCAL statement_timeout = 500")
            set_timeout += build_bind("timeout", portal="timeout") + build_execute("timeout")
            batch = build_call("BEGIN") + first_messages + set_timeout + SYNC
            assert run_batch(clients[name], batch)[-2:] == ["SET", "T"], name
        with suspend_catalog_lease(cluster):
            for name, (_, failed_messages, *_) in CASES.items():
                clients[name].socket.sendall(failed_messages + SYNC)
            for name, client in clients.items():
                assert summarize_reply(client.read_until()) == ["57014", "E"], name
        replies = {}
        for name, (*_, later_batches, _) in CASES.items():
            for batch in [*later_batches, READ]:
                replies[name] = run_until_served(clients[name], batch)
        assert replies == {name: expected_reply for name, (*_, expected_reply) in CASES.items()}
