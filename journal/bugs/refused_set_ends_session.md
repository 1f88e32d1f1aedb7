# refused_set_ends_session

- **Found by:** The stress test, in CI.
- **Symptom:** A client whose `SET statement_timeout` had failed read the error, set another value, and got FATAL 40001.
- **Cause:** The fix of [`pipeline_runs_after_refused_set_role`](pipeline_runs_after_refused_set_role.md) required the same text again.
- **Fix:** SET, RESET and DISCARD never end the session. A refused SET is remembered by its parameter, and any successful change of that replaces it, as does DISCARD ALL. Timeouts and `application_name` are not remembered.
- **Rejected:** An ERROR instead of the FATAL. A pool would keep handing out a connection on which every statement fails.
- **Cost:** A client that has not read the error continues under its previous timeout.
- **Tests:** `tests/sessions/regressions/test_refused_set_ends_session.py`.
