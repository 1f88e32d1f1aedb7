# A log node could not be added while another was lost

- **Found by** a model that tested operations.
- **Symptom:** `waterline log add` failed after 30 s with "only 2 of the resulting 4 log nodes are confirmed and reachable".
- **Cause:** the check for a majority did not count the node that was being added.
- **Fix:** the leader first copies the log to the new node as a learner. It adds the node once that has caught up, and counts it.
- **Tried:** counting it without the copy. The leader lost its quorum before the node answered, and then no election could succeed.
- **Cost:** if the copy takes longer than `retry_timeout_ms`, `waterline log add` says so and must be repeated.
- **Tests:** `tests/log/regressions/test_replace_lost_log_node.py`.
