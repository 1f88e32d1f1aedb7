# session_state_differences

- **Found by:** A model that tested the gateway.
- **Symptom:** A real-valued setting lost digits, a library's parameter was unknown on the next backend, and a session's first cursor was not `<unnamed portal 1>`. A prepared statement with `\'` could end its session on a new backend.
- **Cause:** Settings were carried as SHOW prints them. Libraries and the cursor counter belong to the process. A restored statement was parsed under the current `backslash_quote`.
- **Fix:** Real values are carried exactly. The settings list the libraries of the session's backends, and the next backend loads them. The counter follows the session. It has no symbol, so a backend finds it by creating four portals and watching the server's data. Renaming new portals instead was rejected: a cursor that is opened again under its generated name looks the same as a new one. So were naming them in a PL/pgSQL plugin, which misses the portals of EXECUTE and of other languages, and advancing the counter by creating portals, which cannot lower it.
- **Cost:** A search of the server's zeroed data at each backend's start. A session can see the parameters of a library that only another session has used. Not measured.
- **Tests:** `tests/sessions/regressions/test_session_state_differences.py`, "prepared statement with an escaped quote" in `tests/sessions/test_session_isolation.py`.
