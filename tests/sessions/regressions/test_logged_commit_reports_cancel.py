"""A cancel request during a commit causes no error after that commit, even if its duration is logged."""

import itertools
import socket

import pytest

from harness import Cluster
from harness.fail_points import FailPoints
from harness.wire import SYNC, WireClient, build_query
from sessions.regressions.test_cancel_lost_in_pipeline import send_cancel_request
from sessions.test_refused_batches import build_call, run_batch, summarize_reply

COMMITS = {"Query": build_query("COMMIT"), "Execute": build_call("COMMIT") + SYNC}
SETTINGS = ["log_min_duration_statement = 0", "log_duration = on", "log_statement_stats = on"]
# Exceeds the buffers of the sockets between a backend and its client.
LONG_COMMENT = "/*" + "x" * 32_000_000 + "*/"


def commit_with_cancel(
    cluster: Cluster, fail_points: FailPoints, is_pooled: bool, point: str, commit: bytes, setting: str
) -> None:
    """Sends a cancel request while `commit` is paused at the fail point `point`."""
    with WireClient(cluster.get_postgres_url()) as client:
        key_data = dict(client.log_in())[b"K"]
        # PREPARE pins the session, so its backend waits for the commit.
        run_batch(client, build_query(f"PREPARE pin AS SELECT; SET {setting}"))
        row_id = run_batch(client, build_query("BEGIN; INSERT INTO items DEFAULT VALUES RETURNING id"))[1]
        fail_points.enable_point(point)
        client.socket.sendall(commit)
        fail_points.wait_for_pause(point)
        try:
            # A pooled session signals its backend in its own task, after the request's connection has closed.
            if is_pooled:
                fail_points.enable_point("backend_signaled")
            send_cancel_request(client, key_data)
            if is_pooled:
                fail_points.wait_for_pause("backend_signaled")
                fail_points.resume_thread("backend_signaled")
        finally:
            fail_points.resume_thread(point)
        assert summarize_reply(client.read_until()) == ["COMMIT", "I"], (point, commit, setting)
        assert run_batch(client, build_query(f"SELECT id FROM items WHERE id = {row_id}")) == [row_id, "SELECT 1", "I"]
        # The request has no lasting effect on later ones.
        cancel_query = build_query("SELECT pg_cancel_backend(pg_backend_pid()), pg_sleep(30)")
        assert run_batch(client, cancel_query) == ["57014", "I"]


@pytest.mark.parametrize("pool_size", [0, 8], ids=["dedicated", "pooled"])
def test_commit_reports_no_cancel(fail_points: FailPoints, start_cluster, pool_size: int) -> None:
    cluster = start_cluster({"settings.backend_pool_size": pool_size}, computes=1)
    cluster.query("CREATE TABLE items (id serial)")
    for point, commit, setting in itertools.product(["block_commit", "duration_report"], COMMITS.values(), SETTINGS):
        commit_with_cancel(cluster, fail_points, pool_size > 0, point, commit, setting)


def cancel_during_report(url: str) -> list[str]:
    """The report of the duration includes the text, and blocks the backend until the client reads it."""
    with WireClient(url) as client:
        key_data = dict(client.log_in())[b"K"]
        run_batch(client, build_query("BEGIN; CREATE TABLE items ()"))
        run_batch(client, build_query("SET log_min_duration_statement = 0; SET client_min_messages = log"))
        assert summarize_reply(client.exchange_messages(build_query(f"COMMIT {LONG_COMMENT}"), b"C")) == ["COMMIT"]
        assert client.socket.recv(1, socket.MSG_PEEK) == b"N"
        send_cancel_request(client, key_data)
        return summarize_reply(client.read_until())


def test_blocked_report_raises_no_cancel(start_cluster) -> None:
    cluster = start_cluster({"settings.backend_pool_size": 0}, computes=1)
    assert cancel_during_report(cluster.get_postgres_url()) == ["I"]
