"""An overload closes no connection if the failed statement only resembles a change of a setting."""

from collections.abc import Iterable
from contextlib import ExitStack

import pytest

from harness import Cluster
from harness.wire import WireClient, build_query
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.test_refused_batches import MAX_BACKENDS, hold_all_backends, summarize_reply

MERGE = """MERGE INTO items USING (SELECT 1) AS source (id) ON items.id = source.id
    WHEN MATCHED THEN DO NOTHING WHEN NOT MATCHED THEN INSERT VALUES (source.id)"""
SCHEMA = f"""CREATE TABLE items (id int PRIMARY KEY, reset int, set int, load int, discard int, execute int);
    CREATE FUNCTION add_item() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {MERGE}; END $$;
    CREATE FUNCTION enter_locally(name text) RETURNS text RETURN set_config(name, '}} (' || lower(name), true);
    CREATE FUNCTION enter_tenant() RETURNS text RETURN set_config('app.a', set_config('app.b', 'b', true), false);
    CREATE FUNCTION enter_nested() RETURNS text RETURN set_config('app.a', set_config('app.b', 'b', false), true);
    CREATE FUNCTION run_text(sql text) RETURNS void LANGUAGE plpgsql
        AS $$ BEGIN IF sql IS NULL THEN sql := 'SELECT 1'; END IF; EXECUTE sql; END $$;
    CREATE FUNCTION order_to_xml(id int) RETURNS text RETURN id::text"""
HARMLESS_STATEMENTS = [
    MERGE,
    "SELECT add_item()",
    "SELECT order_to_xml(1)",
    "SELECT ts_rewrite('a & b', 'a', 'c')",
    "SELECT enter_locally('app.a')",
    r"""SELECT U&"\0069d", U&'d\0061t\+000061' FROM items""",
    "SELECT CASE WHEN id = 1 THEN reset WHEN id = 2 THEN set ELSE CASE id WHEN 3 THEN load END END FROM items",
    "SELECT CASE WHEN id = 1 THEN execute ELSE discard END, execute + 1 AS total FROM items ORDER BY execute DESC",
    "SELECT set_config('app.a', 'a', true::boolean), set_config('app.b', 'b', 'on'), 1",
    "DO $$ DECLARE id int; load numeric; BEGIN load := 1; END $$",
    """DO $$ DECLARE sql text := 'TABLE items';
        BEGIN EXECUTE sql; sql := format('DELETE FROM items WHERE id = %L', 1);
        RAISE LOG '%', sql; EXECUTE sql; END $$""",
]
CHANGING_STATEMENTS = [
    "SELECT enter_tenant()",
    "SELECT enter_nested()",
    "SELECT run_text('RESET ROLE')",
    r"""SELECT U&"enter\005Ftenant"()""",
    """SELECT U&"enter!005Ftenant" UESCAPE '!' ()""",
    "SELECT query_to_xml_and_xmlschema('SELECT enter' || '_tenant()', true, true, '')",
    "SELECT set_config('app.a', 'a', 'off'::boolean), 1",
    "DO $$ BEGIN CASE WHEN true THEN RESET ROLE; END CASE; END $$",
    "DO $$ BEGIN IF true THEN EXECUTE CASE WHEN true THEN 'RESET ROLE' END; END IF; END $$",
    "DO $$ BEGIN IF false THEN NULL; ELSE DO 'BEGIN RESET ROLE; END'; END IF; END $$",
    "DO $$ DECLARE item record; BEGIN FOR item IN EXECUTE 'SELECT enter' || '_tenant()' LOOP END LOOP; END $$",
    "DO $$ DECLARE sql text := 'SELECT 1'; BEGIN sql := 'RESET ROLE'; EXECUTE sql; END $$",
    "DO $$ DECLARE sql text := 'SELECT 1'; BEGIN SELECT 'RESET ROLE' INTO sql; EXECUTE sql; END $$",
    "DO $$ DECLARE sql text := 'SELECT 1'; BEGIN sql := sql || '; RESET ROLE'; EXECUTE sql; END $$",
    "DO $$ DECLARE sql text; other ALIAS FOR sql; BEGIN other := 'RESET ROLE'; EXECUTE sql; END $$",
    "EXPLAIN (ANALYZE) EXECUTE unknown",
    "SELECT ts_rewrite('a', 'SELECT enter' || '_tenant()::tsquery, NULL::tsquery')",
    "LOAD 'auto_explain'",
]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster = start_shared_cluster(settings, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, SCHEMA)[-2:] == ["CREATE FUNCTION", "I"]
    return cluster


def query_after_refusals(cluster: Cluster, statements: Iterable[str]) -> dict[str, list[str]]:
    """Each statement fails in its own session. Returns the reply to that session's next query."""
    with ExitStack() as stack:
        clients = {sql: stack.enter_context(WireClient(cluster.get_postgres_url())) for sql in statements}
        for client in clients.values():
            client.log_in()
        with hold_all_backends(cluster):
            for sql, client in clients.items():
                client.socket.sendall(build_query(sql))
            for sql, client in clients.items():
                assert summarize_reply(client.read_until()) in (["40001", "I"], ["53300", "I"]), sql
        return {sql: run_until_admitted(client, "SELECT 2") for sql, client in clients.items()}


def test_harmless_statements_keep_session(shared_cluster: Cluster) -> None:
    expected_replies = {sql: ["2", "SELECT 1", "I"] for sql in HARMLESS_STATEMENTS}
    assert query_after_refusals(shared_cluster, HARMLESS_STATEMENTS) == expected_replies


def test_possible_changes_end_session(shared_cluster: Cluster) -> None:
    assert query_after_refusals(shared_cluster, CHANGING_STATEMENTS) == {sql: ["40001"] for sql in CHANGING_STATEMENTS}
