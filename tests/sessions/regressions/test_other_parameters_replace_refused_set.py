"""A `set_config` with other parameter values does not replace a refused one that has the same text."""

import pytest

from harness import Cluster
from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse
from sessions.regressions.test_pipeline_runs_after_refused_set_role import SCHEMA, read_notes, refuse_batches
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.test_refused_batches import MAX_BACKENDS, run_batch


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster = start_shared_cluster(settings, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, SCHEMA)[-2:] == ["CREATE FUNCTION", "I"]
    return cluster


def read_after_call(cluster: Cluster, name: str, value: str) -> list[str]:
    def build_batch(*values: str) -> bytes:
        return build_parse("", "SELECT set_config($1, $2, false)") + build_bind("", *values) + build_execute() + SYNC

    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        run_until_admitted(client, "SET ROLE tenant_a")
        refuse_batches(cluster, client, [build_batch("role", "tenant_b")])
        while (reply := run_batch(client, build_batch(name, value))) == ["40001", "I"]:
            pass
        return reply if reply == ["40001"] else read_notes(client)


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="security: After a refused `set_config($1, $2, false)` of the role, a call with the same text for another "
    "setting counts as its repetition, so the session's next query runs under the previous role.",
)
def test_call_for_other_setting(shared_cluster: Cluster) -> None:
    assert read_after_call(shared_cluster, "app.request_id", "1") == ["40001"]


def test_repeated_call_control(shared_cluster: Cluster) -> None:
    assert read_after_call(shared_cluster, "role", "tenant_b") == ["of b", "SELECT 1", "I"]
