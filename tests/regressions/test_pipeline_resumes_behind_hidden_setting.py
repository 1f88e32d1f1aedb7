"""No statement runs under the old setting behind a queued query whose view changes it."""

from contextlib import suppress

import pytest

from harness.wire import build_query
from regressions.test_busy_pipeline_is_refused_forever import MAX_BACKENDS, run_pipeline


@pytest.mark.parametrize(
    ("queue_wait_ms", "expected_rows"), [(30_000, [b"tenant"]), (2000, [])], ids=["query runs", "query fails"]
)
def test_statement_does_not_run_under_the_old_setting(start_cluster, queue_wait_ms, expected_rows):
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": queue_wait_ms}
    cluster = start_cluster(settings, computes=1)
    cluster.query("CREATE VIEW enter_tenant AS SELECT set_config('search_path', 'tenant', false)")
    statement = build_query(f"SHOW search_path /* {'x' * 200} */")
    reply = []
    with suppress(ConnectionError):
        reply = run_pipeline(cluster, MAX_BACKENDS, build_query("TABLE enter_tenant"), statement)
    assert [body[6:] for tag, body in reply if tag == b"D"] == expected_rows
