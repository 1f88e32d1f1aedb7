# pipeline_runs_behind_failed_role_change

- **Found by:** A model that tested the fixes of the gateway.
- **Symptom:** Without a catalog lease a pipelined change of role failed with 57014, and the INSERT behind it committed under the old role.
- **Cause:** The gateway refused the batches behind a backend's error only if the failed batch had nothing but SET commands, and never within a stream or a block.
- **Fix:** The backend classifies the error by its cause, whatever the statement: an unconfirmed catalog, 58000, or a timeout of which the waits took half. It fails the rest of a stream itself, and the relay ends that stream at its next batch. The gateway refuses what follows, through the backend if that has a block. A dedicated backend refuses until its socket is empty for 10 ms before a ReadyForQuery, and ends its session after 1 s.
- **Cost:** After such an error, ReadyForQuery arrives 10 ms later, and independent statements behind it get 40001. Not measured otherwise.
- **Test:** `tests/sessions/regressions/test_pipeline_runs_behind_failed_role_change.py`.
