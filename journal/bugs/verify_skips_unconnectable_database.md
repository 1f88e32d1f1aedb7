# verify_skips_unconnectable_database

- **Found by:** Taken from the project's known issues.
- **Symptom:** `verify` passed an outdated index in a database with `ALLOW_CONNECTIONS false`.
- **Cause:** It listed only the databases that accept connections.
- **Fix:** It lists all. A session of the internal role starts its backend without that check, as a growing pool does.
- **Cost:** One more connection for each such database, by count. CREATE DATABASE waits for up to 5 s, and then fails, while an index of its template is being recomputed.
- **Test:** `tests/operations/regressions/test_verify_skips_unconnectable_database.py`.
