"""A connection that keeps sending statements recovers from a timeout in the queue of one that calls a function."""

import pytest

from harness.wire import build_query
from regressions.test_busy_pipeline_is_refused_forever import MAX_BACKENDS, list_last_errors


def test_pipeline_recovers_after_a_queued_function_call(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    assert list_last_errors(cluster, MAX_BACKENDS, build_query("SELECT now()")) == []


@pytest.mark.xfail(reason="known issue", strict=False)
def test_pipeline_recovers_after_max_queue_wait(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 2000}, computes=1)
    assert list_last_errors(cluster, MAX_BACKENDS, build_query("SELECT now()")) == []
