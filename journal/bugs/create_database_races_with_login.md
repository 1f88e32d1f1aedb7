# CREATE DATABASE races with a login to its template

Found by a model that tested the follow-up fixes of engines' settings and verify. Open.

**Symptom.** Beside short sessions in `template1`, 1 of 78 statements failed with 55006, and 16 of 464 sessions were terminated. It also shows on a0916a8.

**Cause, from the code.** A session that has logged in and has no backend waits for the lock of `lock_unused_database`, which waits for that session. `terminate_idle_backends` can end a backend that the gateway has just assigned. No fix was tried.

**Test.** `tests/ddl/regressions/test_create_database_races_with_login.py`.
