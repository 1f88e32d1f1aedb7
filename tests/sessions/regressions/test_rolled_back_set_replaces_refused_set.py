"""A SET that is rolled back does not replace a refused one."""

import pytest

from harness import Cluster
from harness.wire import WireClient, build_query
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


def read_after_statements(cluster: Cluster, refused_sql: str, statements: list[str]) -> list[str]:
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        run_until_admitted(client, "SET ROLE tenant_a")
        refuse_batches(cluster, client, [build_query(refused_sql)])
        # The block keeps the backend that its first batch gets, so no later batch can be refused.
        while (reply := run_batch(client, build_query(statements[0])))[0] == "40001":
            assert reply[1:] in (["I"], ["E"])
            run_until_admitted(client, "ROLLBACK")
        for sql in statements[1:]:
            assert "40001" not in run_batch(client, build_query(sql))
        return read_notes(client)


@pytest.mark.parametrize(
    "statements",
    [
        ["BEGIN; SET ROLE postgres", "ROLLBACK"],
        ["BEGIN; SET ROLE tenant_b", "ROLLBACK"],
        ["BEGIN; SAVEPOINT first; RESET ROLE", "ROLLBACK TO first", "COMMIT"],
        ["BEGIN; SAVEPOINT first; SAVEPOINT second; RESET ROLE", "RELEASE second", "ROLLBACK TO first", "COMMIT"],
        ["BEGIN; SET ROLE tenant_b", "SELECT 1 / 0", "COMMIT"],
    ],
    ids=["other role", "same role", "savepoint", "released savepoint", "later error"],
)
def test_query_after_rollback(shared_cluster: Cluster, statements: list[str]):
    assert read_after_statements(shared_cluster, "SET ROLE tenant_b", statements) == ["40001"]


def test_query_after_failed_repetition(shared_cluster: Cluster):
    sql = "SELECT enter_tenant('tenant_b')::int"
    assert read_after_statements(shared_cluster, sql, [sql]) == ["40001"]


@pytest.mark.parametrize(
    "statements",
    [
        ["BEGIN; SET ROLE tenant_b", "COMMIT; BEGIN; ROLLBACK"],
        ["BEGIN; SET ROLE tenant_b", "SAVEPOINT first", "SELECT 1 / 0", "ROLLBACK TO first", "COMMIT"],
        ["BEGIN; SAVEPOINT first; SET ROLE tenant_b", "RELEASE first", "SAVEPOINT next", "ROLLBACK TO next", "COMMIT"],
    ],
    ids=["later block", "later savepoint", "released savepoint"],
)
def test_query_after_commit_control(shared_cluster: Cluster, statements: list[str]):
    assert read_after_statements(shared_cluster, "SET ROLE tenant_b", statements) == ["of b", "SELECT 1", "I"]
