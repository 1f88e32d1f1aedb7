# SERIALIZABLE forgot the read of an insert that was rolled back

Found by a model that tested server-side SQL.

**Symptom.** A transaction inserted a key, read it and rolled back to a savepoint. It then committed a write skew with another that inserted the key.

**Cause.** A read that an own write answered was not tracked, since the write's lock protected it.

**Fix.** Such reads are validated once the transaction has rolled back to a savepoint.

**Cost.** Larger read sets. Not measured.

**Test.** `tests/transactions/regressions/test_serializable_forgets_undone_read.py`, which fails on a0916a8.
