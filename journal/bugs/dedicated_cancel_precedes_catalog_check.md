# dedicated_cancel_precedes_catalog_check

- **Found by:** CI, as an intermittent failure.
- **Mechanism:** Session-ending errors.
- **Symptom:** In an outage, a cancel request failed a dedicated backend's statement with ERROR, and the batch behind it would have run under the previous role.
- **Cause:** A dedicated backend counted a statement as not started only once its wait for the catalog had begun. The request arrived during parse analysis, which precedes that wait.
- **Fix:** As in a pooled backend, a statement that has not passed its check counts as not started while the node has no lease.
- **Cost:** None outside the handling of 57014.
- **Test:** `tests/sessions/regressions/test_dedicated_refusal_ends_at_full_window.py`, whose second session waits for a lock in parse analysis.
