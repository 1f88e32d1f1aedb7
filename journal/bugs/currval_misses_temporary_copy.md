# currval was stale after COPY into a temporary table

Found by a model that tested server-side SQL.

**Symptom.** After one INSERT and a COPY of two rows, `currval` and `lastval` of an identity column gave 1.

**Cause.** That COPY was left to PostgreSQL, whose identity values do not reach the session's state.

**Fix.** It takes the same path as a COPY into a permanent table. ADD COLUMN had the same cause: `lastval_misses_added_identity`.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_currval_misses_temporary_copy.py`, which fails on a0916a8.
