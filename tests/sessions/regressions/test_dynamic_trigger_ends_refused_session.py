"""An overload that fails a write closes no connection if the dynamic SQL of the table's trigger changes no setting."""

import pytest

from harness import Cluster
from harness.wire import WireClient
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.regressions.test_unrelated_trigger_ends_refused_session import query_after_refusal
from sessions.test_refused_batches import MAX_BACKENDS

# Each table's trigger executes this expression.
HARMLESS_EXPRESSIONS = {
    "formatted": "format('INSERT INTO %I.%I (id) SELECT $1.id', TG_TABLE_SCHEMA, TG_TABLE_NAME || '_audit') USING NEW",
    "concatenated": "'INSERT INTO ' || TG_TABLE_NAME || '_audit VALUES (' || quote_literal(NEW.id) || ')'",
    "positional": "format('UPDATE %2$s SET id = %1$L WHERE id %% 2 = 0', NEW.id, TG_RELID::regclass)",
    "argument": "'INSERT INTO ' || TG_ARGV[0] || ' SELECT $1.id' USING NEW",
}
CHANGING_EXPRESSIONS = {
    "command": "format('SET ROLE %I', NEW.id)",
    "known_function": "'SELECT enter' || '_tenant()'",
    "computed_function": "format('SELECT %I()', NEW.id)",
    "computed_text": "format('SELECT 1; %s', NEW.id)",
    "argument": "'SET ROLE ' || TG_ARGV[0]",
    "assigned_argument": "'SELECT 1'; TG_ARGV[0] := NEW.id; EXECUTE 'SELECT ' || TG_ARGV[0]",
}
UNQUOTED_EXPRESSION = "'INSERT INTO audit VALUES (' || NEW.id || ')'"
SUCCESS = ["2", "SELECT 1", "I"]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    return start_shared_cluster(settings, computes=1)


def query_after_refused_inserts(cluster: Cluster, expressions: dict[str, str]) -> list[str]:
    """Replaces the schema, because a computed table name can reach the trigger of any table."""
    schema = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        CREATE FUNCTION enter_tenant() RETURNS text RETURN set_config('app.tenant', 'b', false);"""
    for table, expression in expressions.items():
        schema += f"""CREATE TABLE {table} (id int);
        CREATE FUNCTION audit_{table}() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN EXECUTE {expression}; RETURN NEW; END $$;
        CREATE TRIGGER audit AFTER INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION audit_{table}('audit');"""
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, schema)[-2:] == ["CREATE TRIGGER", "I"]
    return query_after_refusal(cluster, [f"INSERT INTO {table} VALUES (1)" for table in expressions])


def test_harmless_dynamic_sql_keeps_session(shared_cluster: Cluster) -> None:
    assert query_after_refused_inserts(shared_cluster, HARMLESS_EXPRESSIONS) == SUCCESS


@pytest.mark.parametrize("table", CHANGING_EXPRESSIONS)
def test_possible_change_ends_session(shared_cluster: Cluster, table: str) -> None:
    assert query_after_refused_inserts(shared_cluster, {table: CHANGING_EXPRESSIONS[table]}) == ["40001"]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="other: After an overload has failed a statement whose trigger or function builds dynamic SQL from an "
    "unquoted column or variable other than `TG_ARGV`, a session that neither repeats it nor rolls back its block ends "
    "with FATAL 40001.",
)
def test_unquoted_variable_keeps_session(shared_cluster: Cluster) -> None:
    assert query_after_refused_inserts(shared_cluster, {"unquoted": UNQUOTED_EXPRESSION}) == SUCCESS
