"""A connection that keeps sending statements recovers from a timeout in the queue of one that calls a function."""

import pytest

from harness.wire import build_query
from sessions.regressions.test_busy_pipeline_is_refused_forever import MAX_BACKENDS, list_last_errors

XFAIL_REASON = (
    "other: If a pipeline does not pause for a second after a statement has failed for `max_queue_wait_ms`, a cancel "
    "request in a queue or an outage of storage, the connection ends with 40001."
)


def test_pipeline_recovers_after_a_queued_function_call(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    assert list_last_errors(cluster, MAX_BACKENDS, build_query("SELECT now()")) == []


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_pipeline_recovers_after_max_queue_wait(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 2000}, computes=1)
    assert list_last_errors(cluster, MAX_BACKENDS, build_query("SELECT now()")) == []
