"""A query behind a failed SET ROLE never runs under the previous role, also if its text has failed before."""

from harness.wire import build_query
from sessions.failed_batches import AS_B, READ, SET_ROLE, QueueCase, check_queue_errors

SET_CONFIG = "SELECT set_config('app.tenant', 'b', false)"
# The function has dynamic SQL, so this query may itself change a setting.
DYNAMIC_READ = build_query("SELECT body || run_text('SELECT') FROM notes")
ENTER_B = build_query("SELECT enter_b()")
CASES = {
    "same text": QueueCase([SET_ROLE, READ]),
    "other text": QueueCase([SET_ROLE, build_query("SELECT owner FROM notes")]),
    "earlier query": QueueCase([READ, ENTER_B]),
    "dynamic SQL": QueueCase([DYNAMIC_READ, SET_ROLE]),
    "later change": QueueCase([SET_ROLE, build_query(f"{SET_CONFIG}; SELECT body FROM notes")]),
    "two changes": QueueCase([build_query(SET_CONFIG), SET_ROLE, READ]),
    "query and change": QueueCase([build_query("SELECT 1"), ENTER_B]),
    "retry": QueueCase([ENTER_B], [ENTER_B], AS_B),
}


def test_statements_after_failure(start_cluster):
    check_queue_errors(start_cluster, CASES)
