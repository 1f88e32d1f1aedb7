"""A session does not continue after an outage has failed a read of a cursor whose row would have changed its role."""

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


# The batches before the savepoint, the refused batch, the later batches, and the reply to READ.
CASES = {
    "second row": (STARTED, FETCH, [COMMIT], SESSION_END),
    "second row, ROLLBACK TO": (STARTED, FETCH, UNDO, SESSION_END),
    "second row, ROLLBACK": (STARTED, FETCH, [ROLLBACK], AS_A),
    "second row, retried": (STARTED, FETCH, [ROLLBACK_TO, FETCH, COMMIT], AS_B),
    "MOVE": (STARTED, build_query("MOVE entries"), UNDO, SESSION_END),
    "function": (STARTED, READ_ENTRY, UNDO, SESSION_END),
    "function, retried": (STARTED, READ_ENTRY, [ROLLBACK_TO, READ_ENTRY, COMMIT], AS_B),
    "function, unstarted cursor": (UNSTARTED, SKIP_ROWS, UNDO, SESSION_END),
    "cursor of a function": ([build_query("SELECT open_entries()")], READ_ENTRY, UNDO, SESSION_END),
    "Execute of a cursor": (STARTED, SKIPPED_EXECUTE, UNDO, SESSION_END),
    "Execute of a portal": (build_suspended_portal(QUERY), SKIPPED_EXECUTE, UNDO, SESSION_END),
    "FETCH FIRST": (STARTED, build_query("SELECT now() FETCH FIRST ROW ONLY"), UNDO, AS_A),
    "harmless cursor": ([*HARMLESS, FETCH], FETCH, UNDO, AS_A),
    "harmless cursor, function": (HARMLESS, READ_ENTRY, UNDO, AS_A),
    "harmless portal": (build_suspended_portal(HARMLESS_QUERY), SKIPPED_EXECUTE, UNDO, AS_A),
    "closed cursor": ([*STARTED, build_query("CLOSE entries"), *HARMLESS], FETCH, UNDO, AS_A),
}


@pytest.mark.parametrize("settings", CLUSTER_SETTINGS.values(), ids=CLUSTER_SETTINGS.keys())
def test_refused_fetch_ends_session(start_cluster, settings) -> None:
    """All cases share one outage."""
    cluster = start_cluster(settings, computes=1)
    cluster.query(f"{SCHEMA}; {FUNCTIONS}")
    with ExitStack() as stack:
        clients = {name: stack.enter_context(WireClient(cluster.get_postgres_url())) for name in CASES}
        for name, (first_batches, *_) in CASES.items():
            clients[name].log_in()
            for batch in [build_query("SET ROLE tenant_a"), build_query("BEGIN"), *first_batches]:
                run_batch(clients[name], batch)
            # Without a savepoint, the failure also aborts the block's portals.
            savepoint = "SAVEPOINT first;" if ROLLBACK_TO in CASES[name][2] else ""
            assert run_batch(clients[name], build_query(f"{savepoint} SET statement_timeout = 500"))[-2:] == [
                "SET",
                "T",
            ]
        with suspend_catalog_lease(cluster):
            for name, (_, refused_batch, *_) in CASES.items():
                clients[name].socket.sendall(refused_batch)
            for name, client in clients.items():
                assert summarize_reply(client.read_until()) == ["57014", "E"], name
        replies = {}
        for name, (*_, later_batches, _) in CASES.items():
            for batch in [*later_batches, READ]:
                replies[name] = run_until_served(clients[name], batch)
        assert replies == {name: expected_reply for name, (*_, expected_reply) in CASES.items()}
