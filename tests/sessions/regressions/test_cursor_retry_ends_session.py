"""A client that repeats a read of a cursor after its timeout in an outage keeps its session."""

from harness.wire import SYNC, build_bind, build_execute, build_parse, build_query
from sessions.failed_batches import (
    BEGIN,
    COMMIT,
    OUTAGE_SETTINGS,
    ROLLBACK,
    OutageCase,
    build_queries,
    check_outage_errors,
    prepare_block,
)
from sessions.test_refused_batches import build_call

SCHEMA = """CREATE TABLE items AS SELECT generate_series(1, 20) AS id;
    CREATE FUNCTION search_items(predicate text) RETURNS SETOF int LANGUAGE plpgsql
        AS $$ BEGIN RETURN QUERY EXECUTE 'SELECT id FROM items WHERE ' || predicate; END $$"""
SAVEPOINT, ROLLBACK_TO = build_queries("SAVEPOINT first", "ROLLBACK TO first")
SKIPPED_EXECUTE = build_call("SELECT now()") + build_execute("entries", 2) + SYNC
SKIPPED_COMMIT = build_call("SELECT now()") + build_call("COMMIT") + SYNC


def test_retry_keeps_session(start_cluster) -> None:
    cases = {}
    for sql in "SELECT * FROM search_items('true')", "SELECT * FROM items":
        open_portal = build_parse("", sql) + build_bind("", portal="entries") + build_execute("entries", 2) + SYNC
        retry = [ROLLBACK_TO, SKIPPED_EXECUTE, COMMIT]
        cases[f"Execute of {sql}"] = OutageCase(prepare_block(open_portal, SAVEPOINT), SKIPPED_EXECUTE, retry)
        declare = build_query(f"DECLARE entries CURSOR WITH HOLD FOR {sql}")
        retry = [ROLLBACK, BEGIN, declare, SKIPPED_COMMIT]
        cases[f"WITH HOLD for {sql}"] = OutageCase(prepare_block(declare), SKIPPED_COMMIT, retry)
    check_outage_errors(start_cluster, OUTAGE_SETTINGS["pooled"], cases, SCHEMA)
