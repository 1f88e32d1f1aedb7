"""No statement runs under the old setting behind a refused query whose view would have changed it."""

import pytest

from harness.wire import build_query
from regressions.test_busy_pipeline_is_refused_forever import MAX_BACKENDS, run_pipeline


@pytest.mark.xfail(reason="known issue", strict=False, raises=AssertionError)
def test_statement_does_not_run_under_the_old_setting(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    cluster.query("CREATE VIEW enter_tenant AS SELECT set_config('search_path', 'tenant', false)")
    statement = build_query(f"SHOW search_path /* {'x' * 200} */")
    reply = run_pipeline(cluster, MAX_BACKENDS, build_query("TABLE enter_tenant"), statement)
    assert [body[6:] for tag, body in reply if tag == b"D"] in ([], [b"tenant"])
