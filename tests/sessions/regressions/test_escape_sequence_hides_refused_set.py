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


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="security: A SET ROLE behind an escape sequence in the string of a refused DO block is not noticed, so the "
    "session's next query runs under the previous role.",
)
def test_escaped_newline(shared_cluster: Cluster) -> None:
    assert read_after_refusal(shared_cluster, r"DO E'BEGIN\nSET ROLE tenant_b; END'") == ["40001"]


def test_literal_newline_control(shared_cluster: Cluster) -> None:
    assert read_after_refusal(shared_cluster, "DO E'BEGIN\nSET ROLE tenant_b; END'") == ["40001"]
