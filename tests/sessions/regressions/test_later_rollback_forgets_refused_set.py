"""The ROLLBACK of a later block does not let a session continue without a SET ROLE that the client has committed."""

from harness.wire import build_query
from sessions.failed_batches import BEGIN, COMMIT, ROLLBACK, SET_ROLE, QueueCase, check_queue_errors


def test_later_block(start_cluster) -> None:
    batches = [BEGIN, SET_ROLE, COMMIT, BEGIN, build_query("SELECT 1")]
    cases = {"ROLLBACK": QueueCase([*batches, ROLLBACK]), "COMMIT": QueueCase([*batches, COMMIT])}
    check_queue_errors(start_cluster, cases)
