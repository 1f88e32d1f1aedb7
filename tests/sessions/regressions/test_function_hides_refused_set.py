"""A session does not continue after an overload has refused a function that would have assigned a parameter."""

import pytest

from harness import Cluster
from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import refuse_batches, run_until_served
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.regressions.test_unrelated_trigger_ends_refused_session import query_after_refusal
from sessions.test_refused_batches import MAX_BACKENDS

SCHEMA = """CREATE EXTENSION pg_trgm; CREATE EXTENSION tablefunc;
    CREATE FUNCTION enter_scope(kind text) RETURNS text
        RETURN CASE kind WHEN 'tenant' THEN set_config('app.tenant', 'b', false)
            ELSE set_config('app.locale', 'de', false) END"""
CROSSTAB = """SELECT * FROM crosstab('SELECT ''a''::text, ''b''::text, set_config(''app.tenant'', ''b'', false)')
    AS result (name text, value text)"""


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster = start_shared_cluster(settings, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, SCHEMA)[-2:] == ["CREATE FUNCTION", "I"]
    return cluster


def test_assigning_c_function_ends_session(shared_cluster: Cluster) -> None:
    assert query_after_refusal(shared_cluster, ["SELECT set_limit(0.9)"]) == ["40001"]


def test_other_c_function_control(shared_cluster: Cluster) -> None:
    assert query_after_refusal(shared_cluster, ["SELECT show_limit(), 'a' % 'b'"]) == ["2", "SELECT 1", "I"]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="security: After an overload or an outage has failed a call of a C function that runs `set_config` or "
    "assigns a parameter itself, a client that ignores the error continues under its previous role or settings.",
)
def test_query_in_c_function_ends_session(shared_cluster: Cluster) -> None:
    assert query_after_refusal(shared_cluster, [CROSSTAB]) == ["40001"]


def build_scope_call(kind: str) -> bytes:
    return build_parse("", "SELECT enter_scope($1)") + build_bind("", kind) + build_execute() + SYNC


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="security: After an overload or an outage has failed a call of a function whose argument selects which "
    "parameter it assigns, a call with another argument counts as its repetition, so a client that ignores the error "
    "continues under its previous role or settings.",
)
def test_other_branch_is_no_repetition(shared_cluster: Cluster) -> None:
    with WireClient(shared_cluster.get_postgres_url()) as client:
        client.log_in()
        refuse_batches(shared_cluster, client, [build_scope_call("tenant")])
        reply = run_until_served(client, build_scope_call("locale"))
        assert (reply if reply == ["40001"] else run_until_served(client, build_query("SELECT 2"))) == ["40001"]
