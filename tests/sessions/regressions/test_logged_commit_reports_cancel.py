"""A cancel request during a commit causes no error after that commit, even if its duration is logged."""

import time

import pytest

from harness import Cluster, wait_until
from harness.wire import SYNC, WireClient, build_query
from sessions.regressions.test_cancel_lost_in_pipeline import send_cancel_request
from sessions.test_refused_batches import build_call, run_batch, summarize_reply

# Gives the commit time to reach the log, and the request time to reach the backend. The assertions hold for any order.
STEP_SECONDS = 0.1


@pytest.fixture(scope="module", params=[0, 8], ids=["dedicated", "pooled"])
def shared_cluster(request, start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster({"settings.backend_pool_size": request.param}, computes=1)
    cluster.query("CREATE TABLE items (id serial)")
    return cluster


def try_commit_with_cancel(cluster: Cluster, commit: bytes, setting: str) -> bool:
    """Sends a cancel request while `commit` waits for a quorum of the log. Returns whether it has succeeded."""
    with WireClient(cluster.get_postgres_url()) as client:
        key_data = dict(client.log_in())[b"K"]
        # PREPARE pins the session, so its backend waits for the commit.
        run_batch(client, build_query(f"PREPARE pin AS SELECT; SET {setting}"))
        row_id = run_batch(client, build_query("BEGIN; INSERT INTO items DEFAULT VALUES RETURNING id"))[1]
        leader = cluster.get_leader()
        followers = [name for name in cluster.get_node_names("log") if name != leader][:2]
        cluster.pause_node(*followers)
        try:
            client.socket.sendall(commit)
            time.sleep(STEP_SECONDS)
            send_cancel_request(client, key_data)
            time.sleep(STEP_SECONDS)
        finally:
            cluster.resume_node(*followers)
        reply = summarize_reply(client.read_until())
    is_committed = cluster.query(f"SELECT id FROM items WHERE id = {row_id}") != []
    assert not (is_committed and "57014" in reply), reply
    return is_committed and reply == ["COMMIT", "I"]


@pytest.mark.parametrize("commit", [build_query("COMMIT"), build_call("COMMIT") + SYNC], ids=["Query", "Execute"])
@pytest.mark.parametrize("setting", ["log_min_duration_statement = 1", "log_statement_stats = on"])
def test_commit_reports_no_cancel(shared_cluster: Cluster, commit: bytes, setting: str):
    wait_until(lambda: try_commit_with_cancel(shared_cluster, commit, setting), "a successful commit", 60)
