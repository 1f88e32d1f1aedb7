# skip_locked_skips_unreached_rows

- **Found by:** A model that read the caveats in the project's own docs.
- **Symptom:** SKIP LOCKED omitted rows that a slow UPDATE had not reached.
- **Cause:** The UPDATE locks a batch unless it could wait for another transaction in between. A slow expression is no such wait.
- **Open.** Two fixes were built, and both pass the test. The times are for an UPDATE of 10,000 rows, three runs of a development build on a busy machine. It takes 0.05 to 0.07 s without them.
- **Failed:** Locking row by row if the statement calls any user's or extension's function took 2.7 to 3.2 s, and leaves the bug. With a slow subquery of built-in functions, SKIP LOCKED still returned 0 rows, and PostgreSQL 7.
- **Rejected:** Always locking row by row returned those 7 too. But each plain UPDATE then took 2.3 to 2.6 s, about 45 times as long, and held its first locks that much longer.
- **Test:** `tests/regressions/test_skip_locked_skips_unreached_rows.py`.
