"""A client that retries a refused INSERT keeps its connection, although the table's trigger runs dynamic SQL."""

import pytest

from harness import Cluster
from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import refuse_batches, run_until_served
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.test_refused_batches import MAX_BACKENDS

ARGUMENT_TRIGGER = "BEGIN EXECUTE 'INSERT INTO ' || TG_ARGV[0] || ' SELECT $1.id' USING NEW;"
VARIABLE_TRIGGER = "DECLARE sql text; BEGIN sql := format('INSERT INTO audit VALUES (%L)', NEW.id); EXECUTE sql;"
ROW_TRIGGER = "BEGIN EXECUTE 'INSERT INTO audit VALUES (' || NEW.id || ')';"
SUCCESS = [["INSERT 0 1", "I"], ["2", "SELECT 1", "I"]]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    return start_shared_cluster(settings, computes=1)


def build_inserts(*rows: tuple[str, str]) -> bytes:
    executions = (build_bind("", *row) + build_execute() for row in rows)
    return build_parse("", "INSERT INTO notes VALUES ($1, $2)") + b"".join(executions) + SYNC


def retry_after_refusal(cluster: Cluster, trigger_body: str, refused_batch: bytes, retry: bytes) -> list[list[str]]:
    """Returns the end of the reply to `retry`, and the reply to the next query unless the session has ended."""
    schema = f"""DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        CREATE TABLE notes (id int, body text); CREATE TABLE audit (id int);
        CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS $$ {trigger_body} RETURN NEW; END $$;
        CREATE TRIGGER audit AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION audit_row('audit')"""
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, schema)[-2:] == ["CREATE TRIGGER", "I"]
        refuse_batches(cluster, client, [refused_batch])
        reply = run_until_served(client, retry)[-2:]
        return [reply] if reply == ["40001"] else [reply, run_until_served(client, build_query("SELECT 2"))]


MANY_ROWS = build_inserts(*((str(index), "x") for index in range(1100)))
LONG_VALUE = build_inserts(("1", "x" * 1_100_000))
FIRST_ROW, SECOND_ROW = build_inserts(("1", "x")), build_inserts(("2", "x"))
# The trigger's body, the refused batch and the retry.
RETRIES = {
    "many_rows": (ARGUMENT_TRIGGER, MANY_ROWS, MANY_ROWS),
    "long_value": (ARGUMENT_TRIGGER, LONG_VALUE, LONG_VALUE),
    "new_value": (ARGUMENT_TRIGGER, FIRST_ROW, SECOND_ROW),
    "variable": (VARIABLE_TRIGGER, MANY_ROWS, MANY_ROWS),
    "row_text_control": (ROW_TRIGGER, FIRST_ROW, FIRST_ROW),
}


@pytest.mark.parametrize("case", RETRIES.values(), ids=RETRIES.keys())
def test_retry_succeeds(shared_cluster: Cluster, case: tuple[str, bytes, bytes]) -> None:
    assert retry_after_refusal(shared_cluster, *case) == SUCCESS


def test_invalid_refused_value_is_no_repetition(shared_cluster: Cluster) -> None:
    """The retry must not fail with the 22P02 of the refused value."""
    assert retry_after_refusal(shared_cluster, ROW_TRIGGER, build_inserts(("abc", "x")), FIRST_ROW) == [["40001"]]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="other: After an overload has failed a statement whose trigger or function builds dynamic SQL from an "
    "unquoted column or argument, a retry outside a block ends the session with FATAL 40001 if it has other values, "
    "over 1,024 executions or over 1 MB of values.",
)
@pytest.mark.parametrize("batches", [(LONG_VALUE, LONG_VALUE), (FIRST_ROW, SECOND_ROW)], ids=["long", "new"])
def test_retry_succeeds_with_row_in_text(shared_cluster: Cluster, batches: tuple[bytes, bytes]) -> None:
    assert retry_after_refusal(shared_cluster, ROW_TRIGGER, *batches) == SUCCESS
