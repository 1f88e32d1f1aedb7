"""A semicolon in a string literal or a comment does not change what follows a statement that failed in an overload."""

import pytest

from harness import Cluster
from harness.wire import WireClient, build_query
from sessions.test_refused_batches import MAX_BACKENDS, hold_all_backends, run_batch


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster = start_shared_cluster(settings, computes=1)
    cluster.query("CREATE ROLE tenant; CREATE TABLE tickets (body text)")
    return cluster


def read_role_after_refusal(cluster: Cluster, refused_sql: str) -> list[str]:
    """Returns the reply to the next statement, which is `["40001"]` if the session ends."""
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        with hold_all_backends(cluster):
            assert run_batch(client, build_query(refused_sql)) == ["40001", "I"]
        # A busy machine can take longer than `max_queue_wait_ms` to start a backend.
        while (reply := run_batch(client, build_query("SELECT current_user"))) == ["40001", "I"]:
            pass
        return reply


def test_literal_with_semicolon_keeps_session(shared_cluster: Cluster) -> None:
    sql = "INSERT INTO tickets VALUES ('Call back; reset the password')"
    assert read_role_after_refusal(shared_cluster, sql) == ["postgres", "SELECT 1", "I"]


def test_literal_without_semicolon_keeps_session_control(shared_cluster: Cluster) -> None:
    sql = "INSERT INTO tickets VALUES ('Call back, reset the password')"
    assert read_role_after_refusal(shared_cluster, sql) == ["postgres", "SELECT 1", "I"]


def test_comment_with_semicolon_does_not_hide_set_role(shared_cluster: Cluster) -> None:
    assert "postgres" not in read_role_after_refusal(shared_cluster, "SELECT 1; /* one; two */ SET ROLE tenant")


def test_comment_without_semicolon_does_not_hide_set_role_control(shared_cluster: Cluster) -> None:
    assert "postgres" not in read_role_after_refusal(shared_cluster, "SELECT 1; /* one, two */ SET ROLE tenant")
