# drain_cuts_pipeline

- **Found by:** A model that tested the gateway.
- **Symptom:** After SIGTERM a busy pipeline went on for 15 s, and was then cut in a commit.
- **Cause:** A stream ended only when no input was waiting at a ReadyForQuery.
- **Fix:** On a draining node the relay stops after a Sync or Query, so the session ends between two transactions.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_drain_cuts_pipeline.py`.
