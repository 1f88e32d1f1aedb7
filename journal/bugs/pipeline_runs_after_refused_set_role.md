# pipeline_runs_after_refused_set_role

- **Found by:** A model that tested privileges.
- **Symptom:** A query that was sent 3.5 s after a SET ROLE that had failed in an overload, before the client read either reply, ran under the previous role.
- **Cause:** The refusal ended at the first pause of the input. The gateway cannot tell whether the client has read an error.
- **Fix:** The session remembers each refused SET, RESET, DISCARD and `set_config`, and any other statement ends it until the client has repeated them. Letting such a batch wait was rejected: it can also be refused behind another batch, or for a lost log.
- **Open:** The gateway sees no change inside a function or view, nor `set_config` in a block. Requiring the repetition of every refused statement would close the connections of most clients in an overload. A dedicated backend requires no repetition.
- **Cost:** A client that reads the error and continues without that setting loses its connection.
- **Tests:** `tests/sessions/regressions/test_pipeline_runs_after_refused_set_role.py`.
