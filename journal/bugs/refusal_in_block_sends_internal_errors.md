# refusal_in_block_sends_internal_errors

- **Found by:** A model that tested the fixes of refused statements.
- **Symptom:** After an outage had failed an extended-protocol statement in a block, the backend sent XX000 in a busy loop until the Sync arrived. psycopg's connection became unusable.
- **Cause:** The wait for the skipped messages registered its event set with the resource owner of the failed block, which was already released. That error started another recording.
- **Fix:** Both waits on the client's socket run without a resource owner. Any error during the recording ends the session.
- **Regression:** Yes, of the fix for skipped messages in [`pipeline_runs_after_refused_set_role`](pipeline_runs_after_refused_set_role.md). No release had it.
- **Tests:** `tests/sessions/regressions/test_refusal_in_block_sends_internal_errors.py`.
