# Enum comparisons reported data loss after a built-in database was dropped

Found by a model that tested analytics.

**Symptom.** After `template1` was dropped and created again, every comparison of an enum failed with DATA_LOSS.

**Cause.** The deletion of a built-in catalog row is stored as a tombstone, which the query server's reader of `pg_database` took for a damaged row.

**Fix.** It skips tombstones, in every catalog that it reads.

**Cost.** None.

**Test.** `tests/ddl/regressions/test_enum_after_dropping_builtin_database.py`, which fails on a0916a8.
