# CREATE DATABASE races with a login to its template

Found by a model that tested the follow-up fixes of engines' settings and verify.

**Symptom.** Beside short sessions in `template1`, 1 of 78 statements failed with 55006, and 16 of 464 sessions were terminated. It also shows on a0916a8.

**Cause, from the code.** A session that has logged in and has no backend waits for the lock of `lock_unused_database`, which waits for that session. `terminate_idle_backends` can end a backend that the gateway has just assigned.

**Fix.** The statement releases the template's lock while sessions remain, so each can start a backend and finish. Once none is left, the gateway begins a new
login generation. Each later login then starts a backend, which waits for the lock as in PostgreSQL, instead of taking an idle one.

**Limit.** Sessions that overlap for 4 s without a gap still give 55006. DROP DATABASE keeps its lock during the wait.

**Test.** `tests/ddl/regressions/test_create_database_races_with_login.py`.
