"""No statement runs under the old setting behind a queued query whose view changes it."""

import time

import pytest

from harness.wire import WireClient, build_query
from sessions.regressions.test_busy_pipeline_is_refused_forever import MAX_BACKENDS, run_pipeline
from sessions.regressions.test_cancel_lost_in_pipeline import send_cancel_request
from sessions.test_refused_batches import hold_all_backends, summarize_reply

FLOW_CONTROL_SECONDS = 0.5


@pytest.mark.parametrize(
    ("queue_wait_ms", "expected_rows"), [(30_000, [b"tenant"]), (2000, [])], ids=["query runs", "query fails"]
)
def test_statement_does_not_run_under_the_old_setting(start_cluster, queue_wait_ms, expected_rows):
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": queue_wait_ms}
    cluster = start_cluster(settings, computes=1)
    cluster.query("CREATE VIEW enter_tenant AS SELECT set_config('search_path', 'tenant', false)")
    statement = build_query(f"SHOW search_path /* {'x' * 200} */")
    replies = run_pipeline(cluster, MAX_BACKENDS, build_query("TABLE enter_tenant"), statement)
    assert summarize_reply(replies[0])[0] == ("tenant" if expected_rows else "40001")
    assert {body[6:] for reply in replies for tag, body in reply if tag == b"D"} == set(expected_rows)


def test_round_trip_after_a_full_window_does_not_end_the_refusal(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    with WireClient(cluster.get_postgres_url()) as client:
        key_data = dict(client.log_in())[b"K"]
        with hold_all_backends(cluster):
            client.socket.sendall(build_query("SET search_path = tenant") + build_query(f"SELECT /* {'x' * 60_000} */"))
            time.sleep(1)
            cancel_time = time.monotonic()
            send_cancel_request(client, key_data)
            # The errors leave when the refusal ends. A slow machine only makes that later.
            results = [summarize_reply(client.read_until())[0] for _ in range(2)]
            assert time.monotonic() - cancel_time >= FLOW_CONTROL_SECONDS
        assert results == ["57014", "40001"]
