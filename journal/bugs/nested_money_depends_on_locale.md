# Nested money depended on lc_monetary

Found by a model that tested old rows through folds, compaction and eviction.

**Symptom.** A session read `$100.00` for a `money[]` element of `$1.00` that a session with another `lc_monetary` had written, or got XX001.

**Cause.** The stored text of arrays, composites and ranges was formatted in the writer's locale.

**Fix.** It is formatted and parsed in the C locale. A text that an earlier build stored in another form does not name its locale, and is still read in the session's.

**Cost.** Under another locale, PostgreSQL loads the locale's conventions again for each such element. Not measured.

**Test.** `tests/analytics/regressions/test_nested_money_depends_on_locale.py`, which fails on a0916a8.
