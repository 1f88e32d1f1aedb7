"""A `set_config` with other parameter values does not replace a refused one that has the same text."""

import pytest

from harness import Cluster
from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse
from sessions.regressions.test_pipeline_runs_after_refused_set_role import SCHEMA, read_notes, refuse_batches
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.test_refused_batches import MAX_BACKENDS, run_batch

# The loop runs its query in a portal of its own.
WRAPPER_SCHEMA = """CREATE FUNCTION assign(name text, value text) RETURNS void LANGUAGE plpgsql
    AS $$ DECLARE result text; BEGIN FOR result IN SELECT set_config(name, value, false) LOOP END LOOP; END $$"""
SET_CONFIG = "SELECT set_config($1, $2, false)"
ASSIGN = "SELECT assign($1, $2)"
RUN_TEXT = "SELECT run_text($1)"
SWITCH = ("role", "tenant_b")
SUCCESS = ["of b", "SELECT 1", "I"]
SESSION_END = ["40001"]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster = start_shared_cluster(settings, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, SCHEMA)[-2:] == ["CREATE FUNCTION", "I"]
        assert run_until_admitted(client, WRAPPER_SCHEMA) == ["CREATE FUNCTION", "I"]
    return cluster


def build_batch(sql: str, values: tuple[str, ...]) -> bytes:
    return build_parse("", sql) + build_bind("", *values) + build_execute() + SYNC


def read_after_batches(cluster: Cluster, refused_batches: list[bytes], next_batches: list[bytes]) -> list[str]:
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        run_until_admitted(client, "SET ROLE tenant_a")
        refuse_batches(cluster, client, refused_batches)
        for batch in next_batches:
            while (reply := run_batch(client, batch)) == ["40001", "I"]:
                pass
            if reply == SESSION_END:
                return reply
        return read_notes(client)


@pytest.mark.parametrize(
    ("sql", "refused_values", "next_values", "expected_reply"),
    [
        (SET_CONFIG, [SWITCH], [("app.request_id", "1")], SESSION_END),
        (SET_CONFIG, [SWITCH], [SWITCH], SUCCESS),
        (SET_CONFIG, [("role", "postgres")], [("app.request_id", "1"), SWITCH], SUCCESS),
        (ASSIGN, [SWITCH], [("app.request_id", "1")], SESSION_END),
        (ASSIGN, [("app.request_id", "1"), SWITCH], [("app.request_id", "1"), SWITCH], SUCCESS),
        (RUN_TEXT, [("SET ROLE tenant_b",), ("SELECT",)], [("SELECT",), ("SET ROLE tenant_b",)], SESSION_END),
        ("SELECT enter_tenant($1)", [("postgres",)], [("tenant_b",)], SUCCESS),
    ],
    ids=["other name", "same", "other value", "wrapper", "wrapper in order", "out of order", "constant name"],
)
def test_call_with_same_text(shared_cluster: Cluster, sql: str, refused_values, next_values, expected_reply) -> None:
    refused_batches = [build_batch(sql, values) for values in refused_values]
    next_batches = [build_batch(sql, values) for values in next_values]
    assert read_after_batches(shared_cluster, refused_batches, next_batches) == expected_reply


def test_call_with_other_literal_replaces_refused_one(shared_cluster: Cluster) -> None:
    refused, replacement = (
        build_batch(f"SELECT set_config('role', '{role}', false)", ()) for role in ("none", "tenant_b")
    )
    assert read_after_batches(shared_cluster, [refused], [replacement]) == SUCCESS
