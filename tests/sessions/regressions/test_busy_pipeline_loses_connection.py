"""`max_queue_wait_ms` closes a connection that keeps sending statements, with one error that says why."""

from harness.wire import build_query
from sessions.regressions.test_busy_pipeline_is_refused_forever import MAX_BACKENDS, list_errors, run_pipeline


def test_max_queue_wait_ends_the_session(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 2000}, computes=1)
    replies = run_pipeline(cluster, MAX_BACKENDS, build_query("SELECT now()"), timeout_ms=0)
    assert (len(replies), list_errors(replies)) == (1, [("FATAL", "40001")])
