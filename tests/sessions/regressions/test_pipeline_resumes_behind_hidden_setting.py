"""No statement runs under the old setting behind a queued query whose view changes it."""

import pytest

from harness.wire import build_query
from sessions.failed_batches import QueueCase, check_queue_errors
from sessions.regressions.test_busy_pipeline_is_refused_forever import MAX_BACKENDS, run_pipeline
from sessions.test_refused_batches import summarize_reply


@pytest.mark.parametrize(
    ("holder_count", "expected_rows"),
    [(MAX_BACKENDS - 1, [b"tenant"]), (MAX_BACKENDS, [])],
    ids=["query runs", "query fails"],
)
def test_statement_does_not_run_under_the_old_setting(start_cluster, holder_count, expected_rows):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    cluster.query("CREATE VIEW enter_tenant AS SELECT set_config('search_path', 'tenant', false)")
    statement = build_query(f"SHOW search_path /* {'x' * 200} */")
    replies = run_pipeline(cluster, holder_count, build_query("TABLE enter_tenant"), statement)
    assert summarize_reply(replies[0])[0] == ("tenant" if expected_rows else "57014")
    assert {body[6:] for reply in replies for tag, body in reply if tag == b"D"} == set(expected_rows)


def test_pipeline_that_fills_the_window_does_not_resume(start_cluster):
    batches = [build_query("SET search_path = tenant"), build_query(f"SELECT /* {'x' * 60_000} */")]
    check_queue_errors(start_cluster, {"full window": QueueCase(batches)})
