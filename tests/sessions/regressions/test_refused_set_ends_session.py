"""A client that has read the error of a refused SET keeps its connection if it sets the parameter to another value."""

import pytest

from harness import Cluster
from harness.wire import WireClient, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import refuse_batches
from sessions.test_refused_batches import MAX_BACKENDS, run_batch

SUCCESS = ["1", "SELECT 1", "I"]
SESSION_END = ["40001"]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}, computes=1)


def run_until_admitted(client: WireClient, sql: str) -> list[str]:
    """A busy machine can take longer than `max_queue_wait_ms` to start a backend."""
    while (reply := run_batch(client, build_query(sql))) == ["40001", "I"]:
        pass
    return reply


@pytest.mark.parametrize(
    ("refused_sql", "next_sql", "expected_reply"),
    [
        ("SET statement_timeout = 70000", "SET statement_timeout = 80000", SUCCESS),
        ("SET lock_timeout = 70000", "SELECT", SUCCESS),
        ("SET app.tenant = 'a'; SET ROLE postgres", "RESET ROLE; set session App.Tenant to 'b'", SUCCESS),
        ("SELECT set_config('app.tenant', 'a', false)", "DISCARD ALL", SUCCESS),
        ("SET app.tenant = 'a'", "SET app.region = 'a'", SESSION_END),
        ("SET ROLE postgres", "SET ROLE missing", SESSION_END),
    ],
)
def test_statement_after_other_change(shared_cluster: Cluster, refused_sql: str, next_sql: str, expected_reply):
    with WireClient(shared_cluster.get_postgres_url()) as client:
        client.log_in()
        refuse_batches(shared_cluster, client, [build_query(refused_sql)])
        assert run_until_admitted(client, next_sql)[-1] == "I"
        assert run_until_admitted(client, "SELECT 1") == expected_reply
