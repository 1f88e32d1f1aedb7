# refused_set_role

- **Found by:** A model that tested leads.
- **Symptom:** A query pipelined behind a refused SET ROLE returned the previous tenant's rows.
- **Cause:** The gateway failed the SET and ran the next batch.
- **Fix:** Every batch that arrives before the error leaves the gateway is refused too, and `statement_timeout` does not apply to a SET in a queue. So is one behind a SET that a backend fails while it waits for its catalog. For a statement sent after the error has left, see `pipeline_runs_after_refused_set_role`.
- **Cost:** As for `refused_begin_commits_next_statement`.
- **Tests:** `tests/sessions/regressions/test_refused_set_role.py`, `tests/sessions/test_refused_batches.py`.
