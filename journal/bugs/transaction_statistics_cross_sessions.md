# transaction_statistics_cross_sessions

- **Found by:** A model that tested the gateway.
- **Symptom:** `pg_stat_xact_user_tables` showed a session the inserts of another.
- **Cause:** Those views show what the process has not yet reported, and PostgreSQL reports about once a second.
- **Fix:** A backend reports its statistics before it serves another session.
- **Cost:** Each change of session locks the shared entries of the database and of the tables that the previous one used. With 100 clients, the backends took 35 to 40 µs of CPU time for a warm single-row UPDATE instead of 34 to 36 µs (three runs each, development build, a busy machine).
- **Test:** `tests/sessions/regressions/test_transaction_statistics_cross_sessions.py`.
