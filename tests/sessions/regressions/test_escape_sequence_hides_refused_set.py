"""A SET ROLE in a refused DO block counts as a change of the role, however the block is quoted."""

import pytest

from harness import Cluster
from harness.wire import WireClient, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import SCHEMA, read_notes, refuse_batches
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.test_refused_batches import MAX_BACKENDS


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster = start_shared_cluster(settings, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, SCHEMA)[-2:] == ["CREATE FUNCTION", "I"]
    return cluster


def read_after_refusal(cluster: Cluster, sql: str) -> list[str]:
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        run_until_admitted(client, "SET ROLE tenant_a")
        refuse_batches(cluster, client, [build_query(sql)])
        return read_notes(client)


@pytest.mark.parametrize(
    "sql",
    [
        r"DO E'BEGIN\nSET ROLE tenant_b; END'",
        r"DO E'BEGIN \x53ET ROLE tenant_b; END'",
        r"DO U&'BEGIN \0053ET ROLE tenant_b; END'",
        "DO 'BEGIN SE'\n'T ROLE tenant_b; END' LANGUAGE plpgsql",
        r"""SELECT U&"set\005fconfig"('role', 'tenant_b', false)""",
        "SELECT set_config('role', 'tenant_b', false /* , true) */)",
        "SELECT set_config('role', 'tenant_b' || left($$, true)$$, 0), false)",
        "SELECT query_to_xml('SELECT enter' || '_b()', true, true, '')",
        "CREATE FUNCTION enter() RETURNS void LANGUAGE sql AS 'SET ROLE tenant_b'; SELECT enter()",
        "DO $$ BEGIN PERFORM '; END $$",
    ],
    ids=[
        "newline",
        "hex",
        "Unicode",
        "continued",
        "name",
        "comment",
        "dollar quote",
        "query text",
        "new function",
        "invalid",
    ],
)
def test_hidden_change_ends_session(shared_cluster: Cluster, sql: str) -> None:
    assert read_after_refusal(shared_cluster, sql) == ["40001"]


@pytest.mark.parametrize(
    "sql",
    [
        r"INSERT INTO notes VALUES (E'a\nb; reset', $$; SET ROLE tenant_b; set_config(enter_b())$$)",
        r"DO E'BEGIN\nSET LOCAL ROLE tenant_b; END'",
    ],
    ids=["literals", "local"],
)
def test_harmless_statement_keeps_session(shared_cluster: Cluster, sql: str) -> None:
    assert read_after_refusal(shared_cluster, sql) == ["of a", "SELECT 1", "I"]


def test_literal_newline_control(shared_cluster: Cluster) -> None:
    assert read_after_refusal(shared_cluster, "DO E'BEGIN\nSET ROLE tenant_b; END'") == ["40001"]
