# Table locks used up a cached sequence

Found by a model that tested the fixes of lock waits, sequences and the gateway.

**Symptom.** A `smallint` identity with CACHE 1000 failed with 2200H after 33 rows, each of which followed DDL on another table.

**Cause.** The fix of `implicit_lock_keeps_sequence_range` expired the ranges of all sequences.

**Fix.** Only those with CACHE 1 expire.

**Cost.** None.

**Test.** `tests/ddl/regressions/test_table_lock_exhausts_cached_sequence.py`, which fails on 6918c25.
