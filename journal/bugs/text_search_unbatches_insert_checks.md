# to_tsvector made a bulk INSERT check each row separately

Found by a model that tested the fixes of the executor.

**Symptom.** 20,000 rows with `to_tsvector('english', ...)` took 6.1 s instead of 0.13 s, in one run on a busy machine.

**Cause.** The fix of `side_effects_follow_duplicate` checks inserts before each volatile library function, and the stemmer is declared volatile.

**Fix.** Functions that return `internal` are exempt.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_text_search_unbatches_insert_checks.py`, which fails without the fix.
