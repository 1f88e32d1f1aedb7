"""The ROLLBACK of a later block does not let a session continue without a SET ROLE that the client has committed."""

import pytest

from harness import Cluster
from harness.wire import WireClient, build_query
from sessions.test_refused_batches import MAX_BACKENDS, hold_all_backends, run_batch, summarize_reply

ROLE_BLOCK = ["BEGIN", "SET ROLE tenant", "COMMIT"]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster = start_shared_cluster(settings, computes=1)
    cluster.query("CREATE ROLE tenant")
    return cluster


def read_role_after_pipeline(cluster: Cluster, last_command: str) -> list[str]:
    """Pipelines `ROLE_BLOCK` and a second block, which ends with `last_command`, during an overload."""
    statements = [*ROLE_BLOCK, "BEGIN", "SELECT 1", last_command]
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        with hold_all_backends(cluster):
            client.socket.sendall(b"".join(map(build_query, statements)))
            # The gateway cannot tell whether the client has read the errors.
            replies = [summarize_reply(client.read_until()) for _ in statements]
        assert replies[1] == ["40001", "E"]
        # A busy machine can take longer than `max_queue_wait_ms` to start a backend.
        while (reply := run_batch(client, build_query("SELECT current_user"))) == ["40001", "I"]:
            pass
        return reply


def test_later_rollback(shared_cluster: Cluster) -> None:
    assert "postgres" not in read_role_after_pipeline(shared_cluster, "ROLLBACK")


def test_later_commit_control(shared_cluster: Cluster) -> None:
    assert "postgres" not in read_role_after_pipeline(shared_cluster, "COMMIT")
