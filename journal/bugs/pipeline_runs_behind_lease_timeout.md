# pipeline_runs_behind_lease_timeout

- **Found by:** A model that tested the fixes of the gateway.
- **Symptom:** A change of role timed out after a long wait for the catalog lease, and the statement behind it ran under the old role.
- **Cause:** On a dedicated backend, and for a Query behind a Flush since the fix of `timeout_after_flush_hangs_query`, that wait is within the statement. It did not count toward the half of the timeout that starts a refusal.
- **Fix:** After that wait the backend checks how much of the timeout is left.
- **Cost:** None beyond the refusal.
- **Test:** `tests/sessions/regressions/test_pipeline_runs_behind_lease_timeout.py`.
