"""A query behind a refused SET ROLE never runs under the previous role, also if its text was refused before."""

import pytest

from harness import Cluster
from harness.wire import WireClient, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import SCHEMA, refuse_batches
from sessions.regressions.test_refused_set_ends_session import run_until_admitted
from sessions.test_refused_batches import MAX_BACKENDS

READ = "SELECT body FROM notes"
SET_ROLE = "SET ROLE tenant_b"
SET_CONFIG = "SELECT set_config('app.tenant', 'b', false)"
# The function has dynamic SQL, so this query may itself change a setting.
DYNAMIC_READ = "SELECT body || run_text('SELECT') FROM notes"
SESSION_END = ["40001"]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster = start_shared_cluster(settings, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        assert run_until_admitted(client, SCHEMA)[-2:] == ["CREATE FUNCTION", "I"]
    return cluster


@pytest.mark.parametrize(
    ("refused_statements", "next_statements", "expected_reply"),
    [
        ([SET_ROLE, READ], [READ], SESSION_END),
        ([SET_ROLE, "SELECT owner FROM notes"], [READ], SESSION_END),
        ([READ, "SELECT enter_b()"], [READ], SESSION_END),
        ([DYNAMIC_READ, SET_ROLE], [DYNAMIC_READ], SESSION_END),
        ([SET_ROLE, f"{SET_CONFIG}; {READ}"], [f"{SET_CONFIG}; {READ}"], SESSION_END),
        ([SET_CONFIG, SET_ROLE, READ], [SET_CONFIG, SET_ROLE, READ], ["of b", "SELECT 1", "I"]),
        (["SELECT 1", "SELECT enter_b()"], ["SELECT enter_b()", READ], ["of b", "SELECT 1", "I"]),
    ],
    ids=["same text", "other text", "earlier query", "dynamic SQL", "later change", "all in order", "only the change"],
)
def test_statements_after_refusal(shared_cluster: Cluster, refused_statements, next_statements, expected_reply):
    with WireClient(shared_cluster.get_postgres_url()) as client:
        client.log_in()
        run_until_admitted(client, "SET ROLE tenant_a")
        refuse_batches(shared_cluster, client, [build_query(sql) for sql in refused_statements])
        replies = [run_until_admitted(client, sql) for sql in next_statements]
        assert replies[-1] == expected_reply
