"""A cursor whose DECLARE has succeeded outlasts a timeout in a savepoint, also before its first FETCH."""

from contextlib import ExitStack

from harness import Cluster
from harness.wire import WireClient, build_query
from sessions.failed_batches import suspend_catalog_lease
from sessions.test_refused_batches import run_batch, summarize_reply

SCHEMA = """CREATE FUNCTION count_rows(table_name text) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE row_count bigint;
    BEGIN EXECUTE 'SELECT count(*) FROM ' || table_name INTO row_count; RETURN row_count; END $$"""
DECLARATIONS = {
    "SET in the same message": "SET work_mem = '8MB'; DECLARE items CURSOR FOR VALUES (1), (2)",
    "dynamic SQL": "DECLARE items CURSOR FOR SELECT count_rows('pg_am') FROM generate_series(1, 2)",
}


def check_sessions_continue(cluster: Cluster, should_fetch_first_row: bool) -> None:
    cluster.query(SCHEMA)
    with ExitStack() as stack:
        clients = {name: stack.enter_context(WireClient(cluster.get_postgres_url())) for name in DECLARATIONS}
        for name, client in clients.items():
            client.log_in()
            run_batch(client, build_query("BEGIN"))
            assert run_batch(client, build_query(DECLARATIONS[name]))[-2:] == ["DECLARE CURSOR", "T"]
            if should_fetch_first_row:
                run_batch(client, build_query("FETCH items"))
            run_batch(client, build_query("SAVEPOINT first; SET statement_timeout = 500"))
        with suspend_catalog_lease(cluster):
            for client in clients.values():
                client.socket.sendall(build_query("SELECT now()"))
            for client in clients.values():
                assert summarize_reply(client.read_until()) == ["57014", "E"]
        replies = {}
        for name, client in clients.items():
            assert run_batch(client, build_query("ROLLBACK TO first")) == ["ROLLBACK", "T"]
            replies[name] = run_batch(client, build_query("FETCH items"))[-2:]
        assert replies == {name: ["FETCH 1", "T"] for name in DECLARATIONS}


def test_unfetched_cursor_keeps_session(start_cluster) -> None:
    check_sessions_continue(start_cluster(computes=1), should_fetch_first_row=False)


def test_fetched_cursor_control(start_cluster) -> None:
    check_sessions_continue(start_cluster(computes=1), should_fetch_first_row=True)
