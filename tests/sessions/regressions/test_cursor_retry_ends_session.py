"""A client that repeats a refused read of a cursor unchanged keeps its session, if no code assigns a parameter."""

from contextlib import ExitStack

import pytest

from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import (
    COMMIT,
    ROLLBACK,
    run_until_served,
    suspend_catalog_lease,
)
from sessions.test_refused_batches import build_call, run_batch, summarize_reply

SCHEMA = """CREATE TABLE items AS SELECT generate_series(1, 20) AS id;
    CREATE FUNCTION search_items(predicate text) RETURNS SETOF int LANGUAGE plpgsql
        AS $$ BEGIN RETURN QUERY EXECUTE 'SELECT id FROM items WHERE ' || predicate; END $$"""
BEGIN, SAVEPOINT, ROLLBACK_TO = map(build_query, ["BEGIN", "SAVEPOINT first", "ROLLBACK TO first"])
SKIPPED_EXECUTE = build_call("SELECT now()") + build_execute("entries", 2) + SYNC
SKIPPED_COMMIT = build_call("SELECT now()") + build_call("COMMIT") + SYNC


def check_retries(start_cluster, sql: str) -> None:
    """All cases share one outage."""
    open_portal = build_parse("", sql) + build_bind("", portal="entries") + build_execute("entries", 2) + SYNC
    declare = build_query(f"DECLARE entries CURSOR WITH HOLD FOR {sql}")
    # The batches after BEGIN, the refused batch, and the batches of the retry.
    cases = {
        "Execute": ([open_portal, SAVEPOINT], SKIPPED_EXECUTE, [ROLLBACK_TO, SKIPPED_EXECUTE, COMMIT]),
        "WITH HOLD": ([declare], SKIPPED_COMMIT, [ROLLBACK, BEGIN, declare, SKIPPED_COMMIT]),
    }
    cluster = start_cluster(computes=1)
    cluster.query(SCHEMA)
    with ExitStack() as stack:
        clients = {name: stack.enter_context(WireClient(cluster.get_postgres_url())) for name in cases}
        for name, (first_batches, *_) in cases.items():
            clients[name].log_in()
            for batch in [BEGIN, *first_batches, build_query("SET LOCAL statement_timeout = 500")]:
                assert run_batch(clients[name], batch)[-1] == "T", name
        with suspend_catalog_lease(cluster):
            for name, (_, refused_batch, _) in cases.items():
                clients[name].socket.sendall(refused_batch)
            for name, client in clients.items():
                assert summarize_reply(client.read_until()) == ["57014", "E"], name
        ended_cases = [
            name
            for name, (*_, retry_batches) in cases.items()
            for batches in [[*retry_batches, build_query("SELECT 2")]]
            if any(run_until_served(clients[name], batch)[-1] == "40001" for batch in batches)
        ]
        assert not ended_cases, f"the retry ended the sessions of {ended_cases}"


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the retry ended"),
    reason="other: If a cursor's query calls a function that builds dynamic SQL from an unquoted argument, and an "
    "outage fails an Execute of its portal or the commit of its WITH HOLD declaration, even an unchanged "
    "retry ends the session with FATAL 40001.",
)
def test_retry_keeps_session(start_cluster) -> None:
    check_retries(start_cluster, "SELECT * FROM search_items('true')")


def test_retry_keeps_session_control(start_cluster) -> None:
    check_retries(start_cluster, "SELECT * FROM items")
